/** No call ignores an option. The compiler catches most wrong ones, and nothing does so in JavaScript. */

import { decode, encode } from "./format/codec.js";
import { Change } from "./format/types.js";

/** Throws `TypeError` if `given` has a value under any name but those that are `known`. */
export function only<T extends object>(given: T, ...known: (keyof T & string)[]): void {
  const names = known.join(", ");
  if (typeof given !== "object" || given === null || Array.isArray(given))
    throw new TypeError(`this call's options are an object, with some of ${names}`);
  for (const name of Object.keys(given) as typeof known)
    if (!known.includes(name) && given[name] !== undefined)
      throw new TypeError(`this call has no option \`${name}\`: it takes only ${names}`);
}

/** Throws `TypeError` if a change has a field that would not be signed, such as an option of its call. */
export function onlyFields(change: Change): void {
  let signed: Change;
  try {
    signed = decode(Change, encode(Change, change));
  } catch {
    // Its write then fails, and says why.
    return;
  }
  const stranger = strangerIn(change, signed);
  if (stranger !== undefined)
    throw new TypeError(
      `a change of kind "${change.kind}" has no field \`${stranger}\`: leave it out, or give it among the call's options`,
    );
}

/** The first field of `given`, at any depth, that `kept` lacks. */
function strangerIn(given: unknown, kept: unknown): string | undefined {
  if (typeof given !== "object" || typeof kept !== "object" || !given || !kept) return undefined;
  for (const [name, value] of Object.entries(given)) {
    const stranger = name in kept ? strangerIn(value, kept[name as keyof object]) : name;
    if (stranger !== undefined && value !== undefined) return stranger;
  }
  return undefined;
}
