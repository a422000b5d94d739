/**
 * The one budget for pages that a client's readers have asked for, or hold for their consumers.
 *
 * A reader with nothing under way may always ask for one page, so a consumer that has stopped, and whose
 * pages fill the budget, slows the others and never stops them.
 */

import { LIMITS } from "./format/types.js";
import type { Rate } from "./pace.js";

const BUDGET_BYTES = 64 << 20;
/** The most that is asked for at once. A node may close a connection that leaves twice this unread. */
const ASKED_BYTES = 16 << 20;
/** On a slow link no more is asked for than arrives in this time, since receipts queue behind it. */
const ASKED_MS = 4000;
/** The same for a reader whose lease would not outlast that, were the link taken for thrice as fast as it is. */
const LEASED_MS = 1500;
const SMALLEST_PAGE_BYTES = 64 << 10;
const FIRST_WINDOW = 2;
const FIRST_PAGE_ENTRIES = 256;
/** A slow start has so many pages of so many entries, and lasts while the link is thin. */
const SLOW_PAGES = 4;
const SLOW_PAGE_ENTRIES = 32;

export class Budget {
  askedBytes = 0;
  heldBytes = 0;

  constructor(private readonly down: Rate) {}

  get hasRoom(): boolean {
    return this.askedBytes + this.heldBytes < BUDGET_BYTES;
  }

  /** `queueMs` is how long all that is asked for may take to come. */
  mayAsk(queueMs: number): boolean {
    return this.hasRoom && this.askedBytes < Math.min(ASKED_BYTES, this.down.bytesIn(queueMs));
  }

  pageBytes(queueMs: number): number {
    return Math.min(LIMITS.pageBytes, Math.max(SMALLEST_PAGE_BYTES, this.down.bytesIn(queueMs / 2)));
  }
}

/** One reader's part of the budget. */
export class Share {
  private asks = 0;
  /** How many may be open. The link's speed is not known at first, so it starts small and grows with each answer. */
  private window = FIRST_WINDOW;
  private heldBytes = 0;

  /** One that `startsSlowly` has a lease, whose verdicts must not wait behind full pages on a thin link. */
  constructor(
    readonly budget: Budget,
    private readonly startsSlowly = false,
  ) {}

  /** How many entries to ask for, until a page has shown how large a namespace's are. */
  get firstEntries(): number {
    const mayBeThin = this.window < FIRST_WINDOW + SLOW_PAGES || this.pageBytes < LIMITS.pageBytes;
    return this.startsSlowly && mayBeThin ? SLOW_PAGE_ENTRIES : FIRST_PAGE_ENTRIES;
  }

  /** How large a page should be. */
  get pageBytes(): number {
    return this.budget.pageBytes(this.queueMs);
  }

  private get queueMs(): number {
    return this.startsSlowly ? LEASED_MS : ASKED_MS;
  }

  get mayAsk(): boolean {
    return this.asks === 0 || (this.asks < this.window && this.budget.mayAsk(this.queueMs));
  }

  /** Whether to keep a live page. One that is dropped is read later. */
  get mayHold(): boolean {
    return this.heldBytes === 0 || this.budget.hasRoom;
  }

  /** Sets room aside for an answer. Returns a function that gives it back, and may be called again. */
  reserve(bytes: number): () => void {
    let isReserved = true;
    this.asks++;
    this.budget.askedBytes += bytes;
    return () => {
      if (!isReserved) return;
      isReserved = false;
      this.asks--;
      this.window++;
      this.budget.askedBytes -= bytes;
    };
  }

  /** Counts pages that are taken in or, if `bytes` is negative, let go. */
  hold(bytes: number): void {
    this.heldBytes += bytes;
    this.budget.heldBytes += bytes;
  }
}
