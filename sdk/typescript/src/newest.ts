/**
 * The pace of a follow that gives only the newest data entry. It asks its gateway for one at a time, and only once its
 * consumer waits for the next.
 */

import type { OpenPage } from "./format/page.js";
import type { Found } from "./search.js";

/** No log reaches this entry. */
const NOTHING_YET = Number.MAX_SAFE_INTEGER;
/** A timer takes no longer wait. */
const LONGEST_WAIT_MS = 2 ** 31 - 1;

export interface Source {
  /** The last entry that the consumer has had or passed. */
  position(): number;
  /** Looks for the last data after that, up to `end`. */
  search(end: number, page: OpenPage): Promise<Found | undefined>;
  /** Tells the gateway that it wants the newest entry after this one. */
  ask(after: number): void;
  wake(): void;
  fail(error: Error): void;
}

export class Newest {
  /** A search's end, and what it has found. */
  private result: { end: number; found: Found | undefined } | undefined;
  private searching: unknown;
  isAsking = false;
  /** By `performance.now()`. */
  private dueAt = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly everyMs: number,
    private readonly source: Source,
  ) {}

  /** What a new grant must say to the gateway. */
  get after(): number {
    return this.isAsking ? this.source.position() : NOTHING_YET;
  }

  /** Begins with what the search for the start has found, or else with the next page. */
  begin(found: Found | undefined): void {
    this.searching = undefined;
    [this.result, this.isAsking] = [found && { end: found.seq, found }, !found];
  }

  offer(page: OpenPage): void {
    const end = page.end.size;
    if (!this.isAsking || end <= this.source.position()) return;
    this.isAsking = false;
    const searching = (this.searching = this.source.search(end, page));
    searching.then(
      (found) => {
        if (this.searching !== searching) return;
        [this.result, this.searching] = [{ end, found }, undefined];
        this.source.wake();
      },
      (error: Error) => this.searching === searching && this.source.fail(error),
    );
  }

  /** Where to jump to. If that is not known, it asks as soon as the pace allows. */
  take(): Newest["result"] {
    const [{ result }, waitMs] = [this, this.dueAt - performance.now()];
    this.result = undefined;
    if (result?.found) this.dueAt = performance.now() + this.everyMs;
    if (result || this.searching || this.isAsking) return result;
    this.stop();
    if (waitMs > 0) this.timer = setTimeout(() => this.source.wake(), Math.min(waitMs, LONGEST_WAIT_MS));
    else this.ask();
    return undefined;
  }

  ask(): void {
    this.isAsking = true;
    this.source.ask(this.after);
  }

  stop(): void {
    clearTimeout(this.timer);
  }
}
