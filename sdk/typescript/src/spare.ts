/** How the outbox holds a write's spare: in front of the write, and without the payload that they share. */

import { concatBytes } from "@noble/hashes/utils.js";
import { decode, encode } from "./format/codec.js";
import { type Action, Write } from "./format/types.js";
import { type Signed, signedAs } from "./format/write.js";

const NOTHING: Action = {
  kind: "data",
  payload: { kind: "bytes", bytes: new Uint8Array() },
  invitation: null,
};

export const packSpare = (spare: Uint8Array, write: Uint8Array): Uint8Array =>
  concatBytes(encode(Write, { ...decode(Write, spare), action: NOTHING }), write);

/** `front` may also be the question that 0.4.0 stored there, which is no spare. */
export function unpackSpare(front: Write, { action }: Write): (() => Promise<Signed>) | undefined {
  if (front.order.kind !== "signing") return undefined;
  return () => Promise.resolve(signedAs(encode(Write, { ...front, action })));
}
