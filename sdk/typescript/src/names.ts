/**
 * The one rule for the name of a new namespace. `vectors/names.json` has its cases.
 *
 * Nodes take any name, and a namespace that has one from before this rule is still reached by its ID.
 */

import { toBytes } from "./format/codec.js";

export const ID = /^[0-9a-f]{64}$/i;
const NAME_BYTES = 255;

/** Control characters, line separators, halves of a character, and spaces at either end. */
const STEERS = /[\p{Cc}\p{Cs}\u2028\u2029]|^\p{White_Space}|\p{White_Space}$/u;
/** Joiners and variation selectors shape emoji and many scripts, so they pass after a visible character outside ASCII. */
const SHAPES = /(?<=[^\p{ASCII}\p{DI}])(?:\ufe0f\u200d|\u200c|\u200d|[\ufe00-\ufe0f])/gu;
const INVISIBLE = /\p{DI}/u;

export function checkName(name: string): void {
  if (typeof name !== "string") throw new TypeError("a namespace's name is a string");
  const [{ length }, shown] = [toBytes(name), JSON.stringify(name.slice(0, 80))];
  if (length < 1 || length > NAME_BYTES)
    throw new RangeError(`the name has ${length} bytes: use 1 to ${NAME_BYTES}`);
  if (STEERS.test(name) || INVISIBLE.test(name.replace(SHAPES, "")))
    throw new RangeError(
      `the name ${shown} has a control character, an invisible one, or a space at one end: remove it`,
    );
  // Calls that take a name or an ID would read it as an ID, and so reach another namespace.
  if (ID.test(name))
    throw new RangeError(`the name ${shown} looks like an ID: pick another, such as one with a prefix`);
}
