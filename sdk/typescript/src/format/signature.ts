/**
 * What is signed, and the one rule for accepting a signature: ZIP-215, with a key that could sign.
 *
 * WebCrypto is many times as fast as JavaScript and runs on another thread, but is stricter. All that
 * it accepts satisfies ZIP-215, so only what it rejects goes to the library that has the last word.
 */

import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { type Hash, Output, toBytes } from "./codec.js";

const LABELS = {
  write: toBytes("keelway1 write"),
  invitation: toBytes("keelway1 invit"),
  token: toBytes("keelway1 token"),
  batch: toBytes("keelway1 batch"),
};
export type Purpose = keyof typeof LABELS;

const scratch = new Output();

export function message(purpose: Purpose, digest: Hash): Uint8Array<ArrayBuffer> {
  return scratch.u8(LABELS[purpose].length).raw(LABELS[purpose]).hash(digest).drain();
}

/** Whether a key is the canonical encoding of a point that is not of small order. */
export function isUsable(key: string): boolean {
  try {
    return !ed25519.Point.fromHex(key, false).isSmallOrder();
  } catch {
    return false;
  }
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
    ready = isUsable(key) ? crypto.subtle.importKey("raw", bytes, "Ed25519", false, ["verify"]) : null;
    imported.set(key, ready);
  }
  if (ready === null) return false;
  return (
    (await crypto.subtle.verify("Ed25519", await ready, new Uint8Array(signature), signed)) ||
    ed25519.verify(signature, signed, hexToBytes(key), { zip215: true })
  );
}
