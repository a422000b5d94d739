/**
 * Who has listed each namespace, and whether that lets an app's readers give its entries.
 *
 * Any writer of a catalog can list any ID, and a reader reads with its own key. Only the namespace's policy shows
 * whether a listing counts, and that may be unreadable until the listing has been trimmed. So a consumer keeps a note
 * of each lister from the moment that it has a place there.
 */

import pLimit from "p-limit";
import { History } from "./app-history.js";
import { listerStem } from "./app-notes.js";
import { type Looks, markAt } from "./app-starts.js";
import type { Place } from "./feed.js";
import type { Entry } from "./format/page.js";
import { ReadError } from "./outcome.js";
import { fetchPolicy } from "./policy.js";

/** One policy may be tens of megabytes, though nearly all are a few entries. */
const POLICIES_IN_FLIGHT = 256;
/** A note's ID is a stem, and then the second half of the lister's key. */
const HALF = 32;

/** Whether none of these entries can have changed what `admit` found at that size. */
export const isAdmitted = (size: number, entries: Entry[]): boolean =>
  size > 0 && entries.every((entry) => entry.seq <= size || entry.kind === "data" || entry.kind === "grant");

export class Listers {
  /** By the two halves of the note's ID, the time of each key's first listing of each namespace. */
  private readonly times = new Map<string, Map<string, number>>();
  private readonly inTurn = pLimit(POLICIES_IN_FLIGHT);

  constructor(private readonly catalog: string) {}

  /** Returns the listing's note, if its signer is new for that namespace. */
  add(ns: string, { signer, time }: Entry): [string, Place] | undefined {
    const id = listerStem(this.catalog, ns) + signer.slice(HALF);
    return this.keep(id, time) ? [id, markAt(time)] : undefined;
  }

  /** Takes up the notes among a consumer's cursors. */
  recall(places: Map<string, Place>): void {
    for (const [id, { isMark, seq }] of places) if (isMark) this.keep(id, seq);
  }

  has(ns: string): boolean {
    return this.times.has(listerStem(this.catalog, ns));
  }

  /**
   * Throws unless some listing of `ns` counts. A place from before there were notes has none left to judge.
   * Returns the size at which it counts: infinity if that is for good, and 0 while there is no such namespace.
   */
  async admit({ session, access, timeoutMs }: Looks, ns: string): Promise<number> {
    const times = this.times.get(listerStem(this.catalog, ns));
    const listedAt = (key: string) => times?.get(key.slice(HALF));
    const lendsNoRight = !access.token && (!access.key || listedAt(access.key.public) !== undefined);
    if (lendsNoRight || !times) return Infinity;
    return this.inTurn(async () => {
      const { entries, size } = await fetchPolicy(session.queries, ns, access, timeoutMs);
      if (size === 0) return 0;
      const lot = new History(entries);
      if (lot.isDeleted) throw new ReadError("deleted", ns, { at: size });
      const lasts = lot.letsReadersIn(this.catalog, listedAt);
      if (lasts === undefined) throw new ReadError("foreign", ns);
      return lasts ? Infinity : size;
    });
  }

  private keep(id: string, time: number): boolean {
    const [stem, key] = [id.slice(0, HALF), id.slice(HALF)];
    const times = this.times.get(stem) ?? new Map<string, number>();
    const before = times.get(key);
    this.times.set(stem, times.set(key, Math.min(time, before ?? time)));
    return before === undefined;
  }
}
