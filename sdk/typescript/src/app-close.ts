/**
 * When a worker is told that a namespace has closed. No entry marks a close by time, so the policy is surveyed: at
 * first, after each entry that may have changed the closing time, and when that time comes. Data can only put it off.
 */

import type { Looks } from "./app-starts.js";
import { closingBounds } from "./closing.js";
import type { Entry } from "./format/page.js";

/** The shortest wait for a closing time, and the longest, since timers stand still while the machine sleeps. */
const WAIT_MS = { least: 20, most: 3_600_000 };
/** The wait when the time has come and proves nothing, as in a frozen namespace. */
const RETRY_MS = 1000;

export type Close =
  /** The next survey is due then, by `performance.now()`. */
  | { kind: "open"; dueAt: number }
  /** It is told once the consumer has had entry `last`. */
  | { kind: "found"; last: number; time: number | null };

export function bearsOnClose(entry: Entry): boolean {
  if (entry.kind === "data") return false;
  const { closeAt, closeBy, extendMs } = entry.settings;
  return (
    ["close", "resume"].includes(entry.kind) || [closeAt, closeBy, extendMs].some((set) => set !== undefined)
  );
}

/** Nothing is to be told of a close up to the time `since`, which is older than the group. */
export async function survey(looks: Looks, ns: string, since: number): Promise<Close | undefined> {
  const bounds = await closingBounds({ ...looks, ns });
  const { closed, closesAt, lastSeq } = bounds.state;
  if (closed)
    return (closesAt ?? Infinity) <= since ? undefined : { kind: "found", last: lastSeq, time: closesAt };
  const leftMs = bounds.leftMs(bounds.now) || RETRY_MS;
  const waitMs = leftMs < Infinity ? Math.min(Math.max(leftMs, WAIT_MS.least), WAIT_MS.most) : leftMs;
  return { kind: "open", dueAt: performance.now() + waitMs };
}
