// Public keys as the command line prints them: Bech32m (BIP 350). The page loads no library.

import { html } from "./dom.js";

const LETTERS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const GENERATORS = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
/** As many characters as the command line shows of a key. */
const SHORT = 11;
const BECH32M = 0x2bc830a3;
/** "kw", as the checksum takes it in. */
const PREFIX = [3, 3, 0, 11, 23];

/** @param {string} hex */
function printed(hex) {
  const bits = BigInt(`0x${hex}`) << 4n;
  const words = Array.from({ length: 52 }, (_, at) => Number((bits >> BigInt(255 - 5 * at)) & 31n));
  let sum = 1;
  for (const word of [...PREFIX, ...words, 0, 0, 0, 0, 0, 0]) {
    const top = sum >> 25;
    sum = GENERATORS.reduce((next, one, at) => ((top >> at) & 1 ? next ^ one : next), ((sum & 0x1ffffff) << 5) ^ word);
  }
  const checksum = [25, 20, 15, 10, 5, 0].map((shift) => ((sum ^ BECH32M) >> shift) & 31);
  return `kw1${[...words, ...checksum].map((word) => LETTERS[word]).join("")}`;
}

/** The node's words for a change name each key by its first digits. @type {(words: string, keys: string[]) => string} */
export const withPrintedKeys = (words, keys) =>
  words.replace(/\b[0-9a-f]{8}\b/g, (digits) => {
    const key = keys.find((key) => key.startsWith(digits));
    return key ? `${printed(key).slice(0, SHORT)}…` : digits;
  });

/** The start of a key, with the whole as its title. @type {(hex: string, characters?: number) => Element} */
export function keyLabel(hex, characters = SHORT) {
  const title = printed(hex);
  return html("code", { title }, `${title.slice(0, characters)}…`);
}
