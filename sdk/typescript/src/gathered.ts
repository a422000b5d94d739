/**
 * Retrying, under its printed ID, a write that an ordered writer gathered into a batch.
 *
 * The batch's ID is saved by the batch, by its first payload alone, or not at all. The entry shows which, and so does
 * the committee for a key that cannot read it. If the batch can no longer land, each later payload has an ID of its own.
 *
 * The committee does not know a batch's single payloads. So a retry is `saved` only once it has been compared with
 * the entry, or with this client's own copy of the batch.
 */

import { batchIn, dataOf, payloadsOf, SPAN_QUESTION } from "./format/batch.js";
import { encode } from "./format/codec.js";
import type { Entry } from "./format/page.js";
import { type Action, LIMITS, Write } from "./format/types.js";
import { payloadOf } from "./format/write.js";
import { NEVER_REACHED, NO_ENTRY } from "./lane.js";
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

/** A client keeps this much of what its writers have gathered, which is as much as one of them can have open. */
const RECENT_BYTES = 16 << 20;
/** About what a batch takes beside its payloads. */
const OVERHEAD_BYTES = 1024;

const sizeOf = (action: Action) => OVERHEAD_BYTES + batchIn(action)!.payloads.length;

/** The batches that a client's writers have gathered last. */
export class Recent {
  private readonly batches = new Map<string, Action>();
  private bytes = 0;

  add(ns: string, id: string, batch: Action): void {
    this.batches.set(ns + id, batch);
    this.bytes += sizeOf(batch);
    if (this.bytes <= RECENT_BYTES) return;
    for (const [key, oldest] of this.batches) {
      this.batches.delete(key);
      if ((this.bytes -= sizeOf(oldest)) <= RECENT_BYTES) return;
    }
  }

  payload(ns: string, { batch, place }: GatheredId): Uint8Array | undefined {
    const action = this.batches.get(ns + batch);
    return action && payloadsOf(batchIn(action)!)[place];
  }
}

export interface Calls {
  /** The payload that was gathered under the ID, if this client has it. */
  own: Uint8Array | undefined;
  send(action: Action, id: string): Promise<Written>;
  /** The same past the outbox, for a write that expects this number. */
  ask(action: Action, id: string, expectSeq: number): Promise<Written>;
  submit(write: Uint8Array): Promise<Written>;
  entry(seq: number): Promise<Entry | undefined>;
  /** The era that the namespace is known to be in. */
  era(): number;
}

/** A saved write's last number, and the first of its entries that is kept, if the key may read that. */
interface Found {
  last: number;
  entry?: Entry;
  mayNotRead?: boolean;
}

const LATE = { outcome: "unknown", reason: "timeout" } as const;

/** The write that is saved under this ID from entry `first` on, or the outcome of a question that failed. */
async function findWrite(calls: Calls, id: string, first: number): Promise<Found | Outcome> {
  const look = (seq: number) =>
    calls.entry(seq).catch((error: unknown) => {
      if (error instanceof ReadError) return error;
      throw error;
    });
  let entry = await look(first);
  if (entry instanceof ReadError && entry.code === "trimmed") entry = await look(entry.floor!);
  if (entry instanceof ReadError) {
    if (!["trimmed", "deleted", "not_reader", "frozen"].includes(entry.code)) return LATE;
  } else if (entry?.id.split("+")[0] === id && entry.seq - entry.before === first) {
    return { last: entry.seq + entry.after, entry };
  } else if (!entry || entry.seq === first) return LATE;
  const mayNotRead = entry instanceof ReadError && entry.code === "not_reader";
  const answer = await calls.ask(SPAN_QUESTION, id, NO_ENTRY);
  if (answer.outcome === "saved") return { last: first };
  if (answer.outcome !== "refused") return answer;
  // Only a node of 0.6.0 refuses the question with no proof.
  if (!answer.receipt) return { outcome: "not_yet", reason: "network_outdated" };
  // A deletion takes the IDs with it.
  if (answer.reason === "deleted") return { outcome: "not_yet", reason: "forgotten" };
  return { last: answer.reason === "conflict" ? Math.max(answer.at, first) : first, mayNotRead };
}

/** Every answer has the ID that was given, unless the write has gone under one of its own. */
export async function retryGathered(calls: Calls, action: Action, id: GatheredId): Promise<Written> {
  const { batch, place } = id;
  const share = { id, retry: () => retryGathered(calls, action, id) };
  const told = (outcome: Outcome) => asShare({ ...outcome, write: undefined, receipt: undefined }, share);
  // Only the first payload may take the batch's ID.
  const first = await (place === 0
    ? calls.send(action, batch)
    : calls.ask(dataOf(new Uint8Array()), batch, NEVER_REACHED));
  const isConflict = first.outcome === "refused" && first.reason === "conflict";
  if (place === 0 && !isConflict) return asShare(first, share);
  const at = isConflict ? first.at : first.outcome === "saved" ? first.seq : undefined;
  if (at === undefined) {
    const isUnused = first.outcome === "not_yet" && first.reason === "seq_ahead";
    return told(isUnused ? { outcome: "not_yet", reason: "predecessor_missing" } : first);
  }
  const era = calls.era();
  const found = await findWrite(calls, batch, at);
  if ("outcome" in found) return told(found);
  // A recovery may have given that number again.
  if (calls.era() !== era) return told(LATE);
  const [{ last, entry, mayNotRead }, seq] = [found, at + place];
  if (last === at && place > 0) return calls.send(action, alone(id));
  const saved = entry && batchIn(entry.write.action);
  const [kept, ours] = [(saved && payloadsOf(saved)[place - saved.index]) ?? calls.own, payloadOf(action)!];
  if (last === at || last < seq || (kept && !equalBytes(kept, ours)))
    return told({ outcome: "refused", reason: "conflict", at });
  if (!kept) return told({ outcome: "not_yet", reason: mayNotRead ? "not_entitled" : "forgotten" });
  if (!entry || entry.seq > at) return told({ outcome: "saved", seq, ...(era > 0 && { era }) });
  // The same bytes get a receipt.
  const written = await calls.submit(encode(Write, entry.write));
  return written.outcome === "saved" ? partOf(written, place) : asShare(written, share);
}

/** What `submit` needs to answer for one gathered write, and not for the batch whose bytes it has. */
interface Share {
  id: GatheredId;
  retry(): Promise<Written>;
}

const shares = new WeakMap<Uint8Array, [Share, Uint8Array]>();

/** Gives a gathered write its own ID, and its own view of the bytes, by which `submit` knows it. */
export function asShare(written: Written, share: Share): Written {
  const write = written.write?.subarray();
  if (write) shares.set(write, [share, written.write!]);
  return { ...written, write, id: `${share.id.batch}+${share.id.place}` };
}

/** Submits an outcome's bytes. If they are a gathered write's, it answers for that write and not for its batch. */
export function submitOwn(
  write: Uint8Array,
  submit: (write: Uint8Array) => Promise<Written>,
): Promise<Written> {
  const [share, bytes] = shares.get(write) ?? [];
  if (!share) return submit(write);
  return submit(bytes!).then((written) => {
    if (written.outcome === "saved" && written.lastSeq) return partOf(written, share.id.place);
    const isConflict = written.outcome === "refused" && written.reason === "conflict";
    return isConflict ? share.retry() : asShare(written, share);
  });
}
