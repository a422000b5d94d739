/** Sends again what earlier runs left in the outbox. */

import { bytesToHex } from "@noble/hashes/utils.js";
import { batchIn, payloadsOf } from "./format/batch.js";
import type { Change } from "./format/types.js";
import { payloadOf, split } from "./format/write.js";
import type { Written } from "./outcome.js";
import type { Session } from "./session.js";
import { unpackSpare } from "./spare.js";
import type { Left, Outbox } from "./store.js";

export interface Recovered {
  ns: string;
  /** The payload, unless it is a batch or a change of policy, or the stored copy is damaged. */
  data: Uint8Array | undefined;
  /** The payloads of a batch. */
  batch?: Uint8Array[];
  written: Promise<Written>;
}

/** `swept` follows a change with the sweep that its call would have made. */
export function recover(
  { writes, parts }: Session,
  outbox: Outbox,
  all: Left[],
  timeoutMs: number,
  swept: (ns: string, writing: Promise<Written>, change: Change) => Promise<Written>,
): Recovered[] {
  // Automatic IDs find their writer's lane by themselves. Names need to be given it.
  const named = all.filter(({ entries }) => {
    const order = entries.at(-1)?.order;
    return order?.kind === "signing" || (order?.kind === "after" && order.id.kind === "named");
  });
  const lanes = new Map(named.map(({ lane }) => [lane, writes.lane()]));
  /** The lanes with a write so far that cannot be read. No spare may pass that. */
  const holed = new Set<string>();
  return all.map(({ name, lane, write, entries, isSettled }) => {
    const kept = { name, stored: Promise.resolve() };
    if (!entries[0]) {
      // The run that stored it may have sent it whole.
      outbox.drop([kept]);
      holed.add(lane);
      const written = Promise.resolve({ outcome: "unknown", reason: "timeout" } as const);
      return { ns: bytesToHex(write.subarray(0, 32)), data: undefined, written };
    }
    // A change of several entries has at least four, with its questions. A write has one spare at most.
    const { ns, action } = entries.at(-1)!;
    const hasSpare = entries.length === 2 && isSettled && !holed.has(lane);
    const spare = hasSpare ? unpackSpare(entries[0], entries[1]!) : undefined;
    const writing =
      entries.length > 2
        ? parts.submit(write, timeoutMs, kept)
        : writes.submit(split(write).at(-1)!, timeoutMs, { kept, lane: lanes.get(lane), spare });
    const written = action.kind === "change" ? swept(ns, writing, action.change) : writing;
    const batch = batchIn(action);
    return { ns, data: payloadOf(action), ...(batch && { batch: payloadsOf(batch) }), written };
  });
}
