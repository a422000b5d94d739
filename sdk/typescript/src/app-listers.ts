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

/** Where a namespace's listing was found to count. The size is 0 while there is no such namespace. */
export interface Admitted {
  size: number;
  era: number;
}
export const ABSENT: Admitted = { size: 0, era: 0 };
export const FOR_GOOD: Admitted = { size: Infinity, era: Infinity };

/** The era that an entry resumes, or 0. */
const resumes = ({ write: { action } }: Entry): number =>
  action.kind === "change" && action.change.kind === "resume" ? action.change.era : 0;

/** Whether none of these entries can have changed that. A recovery gives the numbers that were judged to other entries. */
export const isAdmitted = ({ size, era }: Admitted, entries: Entry[]): boolean =>
  size > 0 &&
  entries.every(
    (entry) =>
      entry.kind === "data" || entry.kind === "grant" || (entry.seq <= size && resumes(entry) <= era),
  );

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
   * One that is no longer listed, and of which the consumer was owed nothing, fails as a private one does.
   */
  async admit(
    { session, access, timeoutMs }: Looks,
    ns: string,
    place: Place,
    isListed: boolean,
  ): Promise<Admitted> {
    const times = this.times.get(listerStem(this.catalog, ns));
    const listedAt = (key: string) => times?.get(key.slice(HALF));
    const lendsNoRight = !access.token && (!access.key || listedAt(access.key.public) !== undefined);
    if (lendsNoRight || !times) return FOR_GOOD;
    return this.inTurn(async () => {
      const { entries, size } = await fetchPolicy(session.queries, ns, access, timeoutMs);
      if (size === 0) return ABSENT;
      const lot = new History(entries);
      if (lot.isDeleted) throw new ReadError("deleted", ns, { at: size });
      const lasts = lot.letsReadersIn(this.catalog, listedAt);
      if (lasts !== undefined)
        return lasts ? FOR_GOOD : { size, era: entries.map(resumes).findLast(Boolean) ?? 0 };
      const wasOwed = isListed || place.root || lot.hasLetReadersIn(this.catalog, listedAt, place.seq);
      throw new ReadError(wasOwed ? "foreign" : "not_reader", ns);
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
