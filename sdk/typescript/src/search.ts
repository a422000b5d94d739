/** Finds an entry by reading a few others. Each of those is proved, so no node can mislead the search. */

import type { Entry, OpenPage } from "./format/page.js";
import { ReadError } from "./outcome.js";

/** Each step back over entries that are not data reads this many times more of them. */
const GROWTH = 4;
const LONGEST_STRIDE = 4096;

/** Reads a range. The page may be cut short. */
export type Fetch = (from: number, limit: number) => Promise<OpenPage>;

export interface Found {
  entry: Entry;
  page: OpenPage;
}

export function lastData(page: OpenPage): Found | undefined {
  const entry = page.entries.findLast(({ kind }) => kind === "data");
  return entry && { entry, page };
}

/** Among the kept entries after `low` and up to `high`: the last that is data, or the first at or after a time. */
export async function search(
  goal: "last-data" | Date,
  low: number,
  high: number,
  fetch: Fetch,
): Promise<Found | undefined> {
  let found: Found | undefined;
  for (let stride = 1; low < high;) {
    const from =
      goal === "last-data" ? Math.max(low, high - stride) + 1 : high - Math.floor((high - low) / 2);
    const page = await fetch(from, goal === "last-data" ? high + 1 - from : 1).catch((error: unknown) => {
      if (!(error instanceof ReadError && error.floor !== undefined && error.floor > from)) throw error;
      low = error.floor - 1;
    });
    if (!page) continue;
    const entry = page.entries[0];
    // Only a recovery makes a log shorter.
    if (!entry) high = page.head.size;
    else if (goal !== "last-data") {
      if (entry.time < goal.getTime()) low = from;
      else [high, found] = [from - 1, { entry, page }];
    } else if (page.end.size < high) stride = page.entries.length;
    else if ((found = lastData(page))) break;
    else [high, stride] = [from - 1, Math.min(GROWTH * stride, LONGEST_STRIDE)];
  }
  return found;
}
