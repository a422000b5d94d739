/** Tells a sound copy in the outbox from a damaged one. A refusal of damaged bytes would say nothing of the write. */

import { decode, Input } from "./format/codec.js";
import { message, verify } from "./format/signature.js";
import { Write } from "./format/types.js";
import { scan, split } from "./format/write.js";
import { unpackSpare } from "./spare.js";

async function isAsSigned(bytes: Uint8Array): Promise<boolean> {
  const [{ signers }, signed] = [decode(Write, bytes), message("write", scan(new Input(bytes)).digest)];
  const shares = signers.kind === "key" ? [signers] : signers.shares;
  const holds = await Promise.all(shares.map(({ key, signature }) => verify(key, signed, signature)));
  return holds.length > 0 && !holds.includes(false);
}

/** The writes in a stored copy, or none if it is damaged. Their signatures cover every byte. */
export async function openStored(bytes: Uint8Array): Promise<Write[]> {
  try {
    const parts = split(bytes);
    const entries = parts.map((part) => decode(Write, part));
    const spare = parts.length === 2 ? unpackSpare(entries[0]!, entries[1]!) : undefined;
    if (spare) parts[0] = (await spare()).bytes;
    return (await Promise.all(parts.map(isAsSigned))).includes(false) ? [] : entries;
  } catch {
    return [];
  }
}
