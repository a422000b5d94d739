/** The payloads that callers give, as actions. Bytes are copied, so that a caller may reuse its buffer. */

import { batchOf, dataOf } from "./format/batch.js";
import { toBytes } from "./format/codec.js";
import type { Action, Invitation } from "./format/types.js";

export function checked(data: string | Uint8Array): string | Uint8Array {
  if (typeof data === "string" || data instanceof Uint8Array) return data;
  throw new TypeError("a payload is a string or a Uint8Array: use JSON.stringify for other values");
}

export const dataAction = (data: string | Uint8Array, invitation: Invitation | null): Action =>
  dataOf(data instanceof Uint8Array ? new Uint8Array(data) : toBytes(checked(data)), invitation);

export function batchAction(all: Iterable<string | Uint8Array>): Action {
  if (typeof all === "string" || typeof all?.[Symbol.iterator] !== "function")
    throw new TypeError("a batch is a list of payloads");
  return batchOf(Array.from(all, checked));
}
