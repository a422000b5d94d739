/**
 * A follow that gives only the newest data entry, at its consumer's own rate.
 *
 * It asks its node for one entry at a time, and only while the consumer waits for one. A node knows only what has
 * passed through it since the follow's grant, so after each grant the follow searches the entries before that.
 */

import type { OpenPage } from "./format/page.js";
import { type Fetch, type Found, lastData, search } from "./search.js";

/** An entry that a node has owed for this long is not just on its way. */
const WITHHELD_MS = 2000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;

export interface Source {
  fetch: Fetch;
  /** Asks the node for one more answer. */
  ask(): void;
  /** `next` may have something new. */
  wake(): void;
  /** The node has kept an entry back. */
  blame(): void;
  fail(error: Error): void;
}

export class Sampler {
  /** By `performance.now()`, when the consumer may have the next entry. */
  private dueAt = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** Up to here, no data entry is newer than `newest` or the last one given. */
  private known = 0;
  /** The largest head of a grant, up to which the node owes nothing. */
  private granted = 0;
  private newest: Found | undefined;
  private searching: Promise<Found | undefined> | undefined;
  private isAsking = false;
  /** The time of the last grant, if an audit brought that while it was asking, or else 0. */
  private auditedAt = 0;

  constructor(
    private readonly everyMs: number,
    private readonly source: Source,
  ) {}

  /** Forgets all but its pace. */
  reset(): void {
    clearTimeout(this.timer);
    this.newest = this.searching = undefined;
    [this.known, this.granted, this.isAsking] = [0, 0, false];
  }

  /** Takes a page that came under the follow's own tag: the entry that it asked for, or else a grant. */
  take(page: OpenPage, isAudit: boolean): void {
    [this.auditedAt, this.isAsking] = [this.isAsking && isAudit ? page.head.time : 0, false];
    if (page.entries.length === 0) this.granted = Math.max(this.granted, page.head.size);
    this.offer(lastData(page));
  }

  /** For a consumer that has had entry `position`, and waits for another. */
  next(position: number): Found | undefined {
    const [waitMs, { newest }] = [this.dueAt - performance.now(), this];
    clearTimeout(this.timer);
    this.known = Math.max(this.known, position);
    if (waitMs > 0) {
      this.timer = setTimeout(() => this.source.wake(), Math.min(waitMs, LONGEST_TIMER_MS));
    } else if (this.granted > this.known) {
      if (!this.searching) void this.search(this.granted);
    } else if (newest && newest.entry.seq > position) {
      [this.newest, this.dueAt] = [undefined, performance.now() + this.everyMs];
      newest.entry.skipped = newest.entry.seq - position - 1;
      return newest;
    } else if (!this.isAsking) {
      this.isAsking = true;
      this.source.ask();
    }
    return undefined;
  }

  private async search(end: number): Promise<void> {
    const searching = (this.searching = search("last-data", this.known, end, this.source.fetch));
    try {
      const found = await searching;
      if (this.searching !== searching) return;
      const isNew = this.offer(found);
      [this.known, this.searching] = [Math.max(this.known, end), undefined];
      if (found && isNew && found.entry.time + WITHHELD_MS < this.auditedAt) this.source.blame();
      this.source.wake();
    } catch (error) {
      if (this.searching === searching) this.source.fail(error as Error);
    }
  }

  /** Returns whether it is the newest so far. */
  offer(found: Found | undefined): boolean {
    const isNew = found !== undefined && found.entry.seq > this.known;
    if (isNew) [this.known, this.newest] = [found.entry.seq, found];
    return isNew;
  }
}
