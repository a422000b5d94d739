/** A public key as it is shown to people: Bech32m, starting with `kw1`. Programs and the wire have its 32 bytes. */

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";

const PREFIX = "kw";
const DIGITS = /^[0-9a-f]{64}$/;

/** A public key in either form as 64 hexadecimal digits in lower case, or undefined if the text is none. */
export function digitsOf(text: string): string | undefined {
  const lower = String(text).toLowerCase();
  if (DIGITS.test(lower)) return lower;
  const decoded = bech32m.decodeUnsafe(lower);
  const bytes = decoded?.prefix === PREFIX ? bech32m.fromWordsUnsafe(decoded.words) : undefined;
  return bytes?.length === 32 ? bytesToHex(bytes) : undefined;
}

/** A public key in either form, as the 64 digits that entries and JSON have. Throws `TypeError` for other text. */
export function parseKey(text: string): string {
  const digits = digitsOf(text);
  if (digits !== undefined) return digits;
  const cure = /^kw1/i.test(text)
    ? "it fails its checksum, so a character is wrong, missing or extra"
    : "give kw1 and 58 more characters, or 64 hexadecimal digits";
  // The text may be most of a secret.
  const start = String(text).replace(/^(.{16}).+/s, "$1…");
  throw new TypeError(`${JSON.stringify(start)} is not a public key: ${cure}`);
}

/** A public key in either form, with a checksum, for people to copy. */
export const printKey = (text: string): string =>
  bech32m.encode(PREFIX, bech32m.toWords(hexToBytes(parseKey(text))));
