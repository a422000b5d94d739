/**
 * Retrying, under its printed ID, a write that an ordered writer gathered into a batch.
 *
 * The batch's ID is saved by the batch, by its first payload alone, or not at all. Only that entry shows which. If the
 * batch can no longer land, each later payload has an ID of its own.
 */

import { batchIn, dataOf, payloadsOf } from "./format/batch.js";
import { encode } from "./format/codec.js";
import type { Entry } from "./format/page.js";
import { type Action, LIMITS, Write } from "./format/types.js";
import { payloadOf } from "./format/write.js";
import { NEVER_REACHED } from "./lane.js";
import { type Outcome, ReadError, type Written } from "./outcome.js";
import { firstSeqs } from "./receipt.js";
import { equalBytes } from "@noble/curves/utils.js";

/** The ID of a batch, and a write's place in it. As text it is `auto-…+PLACE`. */
export interface GatheredId {
  batch: string;
  place: number;
}

export function parseGathered(id: string | undefined): GatheredId | undefined {
  const parts = id === undefined ? null : /^(auto-[0-9a-fA-F]{32})\+(\d{1,4})$/.exec(id);
  const place = Number(parts?.[2]);
  return parts && place < LIMITS.batchEntries ? { batch: parts[1]!.toLowerCase(), place } : undefined;
}

/** The ID under which a payload goes alone. Its place is mixed into the top 16 bits of the nonce. */
function alone({ batch, place }: GatheredId): string {
  const top = parseInt(batch.slice(21, 25), 16) ^ place;
  return batch.slice(0, 21) + top.toString(16).padStart(4, "0") + batch.slice(25);
}

/** What one payload of a saved batch comes to. */
export function partOf(batch: Extract<Written, { outcome: "saved" }>, place: number): Written {
  const { seq, era, id, write, receipt } = batch;
  if (!firstSeqs.has(receipt!)) firstSeqs.set(receipt!, seq);
  const own: Written = { outcome: "saved", seq: seq + place, id: `${id}+${place}`, write, receipt };
  return era === undefined ? own : { ...own, era };
}

export interface Calls {
  send(action: Action, id: string): Promise<Written>;
  /** The same past the outbox, for a write that expects this number. */
  ask(action: Action, id: string, expectSeq: number): Promise<Written>;
  submit(write: Uint8Array): Promise<Written>;
  entry(seq: number): Promise<Entry | undefined>;
}

export async function retryGathered(calls: Calls, action: Action, id: GatheredId): Promise<Written> {
  const { batch, place } = id;
  const told = (outcome: Outcome): Written => ({ ...outcome, id: `${batch}+${place}` });
  // Only the first payload may take the batch's ID.
  const first = await (place === 0
    ? calls.send(action, batch)
    : calls.ask(dataOf(new Uint8Array()), batch, NEVER_REACHED));
  const isConflict = first.outcome === "refused" && first.reason === "conflict";
  if (place === 0 && !isConflict) return first;
  const at = isConflict ? first.at : first.outcome === "saved" ? first.seq : undefined;
  if (at === undefined) {
    if (first.outcome === "not_yet" && first.reason === "seq_ahead")
      return told({ outcome: "not_yet", reason: "predecessor_missing" });
    return { ...told(first), write: undefined, receipt: undefined };
  }
  const entry = await calls.entry(at).catch((error: unknown) => {
    if (error instanceof ReadError) return error.code;
    throw error;
  });
  if (entry === "not_reader") return told({ outcome: "not_yet", reason: "not_entitled" });
  if (entry === "trimmed" || entry === "deleted") return told({ outcome: "not_yet", reason: "forgotten" });
  if (typeof entry !== "object" || entry.id !== batch) return told({ outcome: "unknown", reason: "timeout" });
  const { write } = entry;
  const saved = batchIn(write.action);
  if (!saved) return calls.send(action, alone(id));
  const [theirs, ours] = [payloadsOf(saved)[place], payloadOf(action)];
  if (!theirs || !ours || !equalBytes(theirs, ours))
    return told({ outcome: "refused", reason: "conflict", at });
  const written = await calls.submit(encode(Write, write));
  return written.outcome === "saved" ? partOf(written, place) : { ...written, ...told(written) };
}
