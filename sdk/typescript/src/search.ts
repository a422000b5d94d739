/** Finds an entry by reading a few others. Each of those is proved, so no node can mislead the search. */

import type { Entry, OpenPage } from "./format/page.js";
import { ReadError } from "./outcome.js";

/** Each step back over entries that are not data reads this many times more of them. */
const GROWTH = 4;
const LONGEST_STRIDE = 4096;

export interface Found {
  seq: number;
  page: OpenPage;
}

/**
 * Searches the entries after `low`, up to `high`, for the last data, or for the first that is stamped at or after a
 * time. Trimmed ones are passed over. A `page` that is at hand may spare a read.
 */
export async function search(
  goal: "last-data" | number,
  [low, high]: [number, number],
  read: (from: number, limit: number) => Promise<OpenPage>,
  page?: OpenPage,
): Promise<Found | undefined> {
  let [stride, found]: [number, Found | undefined] = [1, undefined];
  for (; low < high; page = undefined) {
    const limit = goal === "last-data" ? Math.min(stride, high - low) : 1;
    const from = goal === "last-data" ? high + 1 - limit : high - Math.floor((high - low) / 2);
    page ??= await read(from, limit).catch((error: unknown) => {
      if (!(error instanceof ReadError && error.code === "trimmed" && error.floor! > from)) throw error;
      return void (low = error.floor! - 1);
    });
    const open = page?.entries.filter(({ seq }) => low < seq && seq <= high) ?? [];
    const [first, last] = [open[0]?.seq, open.at(-1)?.seq];
    if (!page || first === undefined || last === undefined) continue;
    if (goal !== "last-data") {
      const seq = open.find(({ time }) => time >= goal)?.seq;
      if (seq === undefined) low = last;
      else [low, high, found] = [seq > first ? seq - 1 : low, seq - 1, { seq, page }];
    } else if (last < high) stride = last + 1 - first;
    else {
      const data = open.findLast(({ kind }: Entry) => kind === "data");
      if (data) return { seq: data.seq, page };
      [high, stride] = [first - 1, Math.min(LONGEST_STRIDE, GROWTH * stride)];
    }
  }
  return found;
}
