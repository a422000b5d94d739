/**
 * What is signed, and the one rule for accepting a signature: ZIP-215, with a key that could sign.
 *
 * WebCrypto is many times as fast as JavaScript and runs on another thread, but is stricter. All that
 * it accepts satisfies ZIP-215, so only what it rejects goes to the library that has the last word.
 */

import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { type Hash, Output, toBytes } from "./codec.js";

const LABELS = {
  write: toBytes("keelway1 write"),
  invitation: toBytes("keelway1 invit"),
  token: toBytes("keelway1 token"),
  batch: toBytes("keelway1 batch"),
  salt: toBytes("keelway1 salts"),
};
export type Purpose = keyof typeof LABELS;

const scratch = new Output();

export function message(purpose: Purpose, digest: Hash): Uint8Array<ArrayBuffer> {
  return scratch.u8(LABELS[purpose].length).raw(LABELS[purpose]).hash(digest).drain();
}

const yOf = (key: string): bigint => bytesToNumberLE(hexToBytes(key)) & ((1n << 255n) - 1n);
const { Fp } = ed25519.Point;
const SMALL_ORDER = new Set(ED25519_TORSION_SUBGROUP.map(yOf));

/**
 * The nodes' rule for a key: it is not of small order, and its `y` is below the prime. It need not be a
 * point at all. Such a key is valid in a policy, and no signature ever holds under it.
 */
export function isUsable(key: string): boolean {
  const y = yOf(key);
  return y < Fp.ORDER && !SMALL_ORDER.has(y);
}

/**
 * Whether a key is a point of the curve, which is so if `(y² - 1)(dy² + 1)` is a square. Decoding the point
 * would tell too, but takes a square root, which is several times slower than this Jacobi symbol.
 */
export function isPoint(key: string): boolean {
  const square = Fp.sqr(Fp.create(yOf(key)));
  let [top, bottom] = [Fp.create((square - 1n) * (ed25519.Point.CURVE().d * square + 1n)), Fp.ORDER];
  let isSquare = true;
  while (top !== 0n) {
    const eighth = Number(bottom & 7n);
    for (; (top & 1n) === 0n; top >>= 1n) if (eighth === 3 || eighth === 5) isSquare = !isSquare;
    if ((top & 3n) === 3n && (eighth & 3) === 3) isSquare = !isSquare;
    [top, bottom] = [bottom % top, top];
  }
  return isSquare;
}

/** How many keys are kept ready for verifying. */
const KEYS_KEPT = 4096;
const imported = new Map<string, Promise<CryptoKey> | null>();

export async function verify(
  key: string,
  signed: Uint8Array<ArrayBuffer>,
  signature: Uint8Array,
): Promise<boolean> {
  let ready = imported.get(key);
  if (ready === undefined) {
    if (imported.size === KEYS_KEPT) imported.clear();
    const bytes = new Uint8Array(hexToBytes(key));
    ready =
      isUsable(key) && isPoint(key)
        ? crypto.subtle.importKey("raw", bytes, "Ed25519", false, ["verify"])
        : null;
    imported.set(key, ready);
  }
  if (ready === null) return false;
  return (
    (await crypto.subtle.verify("Ed25519", await ready, new Uint8Array(signature), signed)) ||
    ed25519.verify(signature, signed, hexToBytes(key), { zip215: true })
  );
}
