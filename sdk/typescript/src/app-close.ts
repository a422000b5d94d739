/**
 * When a worker is told that a namespace has closed. No entry marks a close by time, so the policy is surveyed: at
 * first, after each entry that may have changed the closing time, and when that time comes. Data can only put it off.
 * What is known of the last data's time goes from one survey to the next, since that entry may age out before the close.
 */

import type { Looks } from "./app-starts.js";
import { setsClosing, type Stamp } from "./closing-bounds.js";
import { closingBounds } from "./closing.js";
import type { Entry } from "./format/page.js";

/** The shortest wait for a closing time, and the longest, since timers stand still while the machine sleeps. */
const WAIT_MS = { least: 20, most: 3_600_000 };
/** The wait when the time has come and proves nothing, as in a frozen namespace. */
const RETRY_MS = 1000;

export type Close =
  /** The next survey is due then, by `performance.now()`. */
  | { kind: "open"; dueAt: number }
  /** It is older than the group, which must note that: a trim may take what shows it. */
  | { kind: "older" }
  /** It is told once the consumer has had entry `last`. */
  | { kind: "found"; last: number; time: number | null };

export const bearsOnClose = (entry: Entry): boolean =>
  ["close", "resume"].includes(entry.kind) || setsClosing(entry);

/** That of the last data among entries that were read in `era`. */
export function stampIn(entries: Entry[], era: number): Stamp | undefined {
  const last = entries.findLast(({ kind }) => kind === "data");
  return last && { seq: last.seq, era, time: last.time, isExact: true };
}

/** Nothing is to be told of a close up to the time `since`, which is older than the group. It keeps `seen` up to date. */
export async function survey(
  looks: Looks,
  ns: string,
  since: number,
  seen: { lastData?: Stamp | undefined },
): Promise<Close> {
  const known = seen.lastData;
  const bounds = await closingBounds({ ...looks, ns }, known);
  if (seen.lastData === known) seen.lastData = bounds.lastData;
  const { closed, closesAt, lastSeq } = bounds.state;
  if (closed)
    return bounds.hadClosed(since) ? { kind: "older" } : { kind: "found", last: lastSeq, time: closesAt };
  const leftMs = bounds.leftMs(bounds.now) || RETRY_MS;
  const waitMs = leftMs < Infinity ? Math.min(Math.max(leftMs, WAIT_MS.least), WAIT_MS.most) : leftMs;
  return { kind: "open", dueAt: performance.now() + waitMs };
}
