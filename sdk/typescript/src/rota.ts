/** The order in which one consumer's feeds get their turns. Those that are level wait for no backlog. */

import pLimit from "p-limit";
import { type Budget, Share } from "./budget.js";
import type { Feed, Owner } from "./feed.js";

/** How many namespaces look for their first entry at once. Each may get 1 MiB. */
const SEEKING = 16;

/** Feeds that wait, each in the line for what it was when it came. */
class Lines {
  private readonly level = new Set<Feed>();
  private readonly behind = new Set<Feed>();
  private isBacklogsTurn = false;

  get isEmpty(): boolean {
    return this.level.size + this.behind.size === 0;
  }

  add(feed: Feed): void {
    (feed.hasBacklog ? this.behind : this.level).add(feed);
  }

  /** The lines take turns, unless the caller says which goes first. */
  next(backlogsFirst = this.isBacklogsTurn): Feed | undefined {
    const line = this.level.size === 0 || (backlogsFirst && this.behind.size > 0) ? this.behind : this.level;
    const [feed] = line;
    if (feed) line.delete(feed);
    this.isBacklogsTurn = line === this.level;
    return feed;
  }
}

export class Rota implements Owner {
  readonly share: Share;
  readonly inTurn = pLimit(SEEKING);
  /** The feeds that may have entries. */
  private readonly stirred = new Lines();
  /** The feeds that wait for room in the budget. */
  private readonly starved = new Lines();
  private woken: (() => void) | undefined;

  constructor(budget: Budget, startsSlowly = false) {
    this.share = new Share(budget, startsSlowly);
  }

  /** Ends the consumer's `sleep`. */
  wake(feed?: Feed): void {
    if (feed) this.stirred.add(feed);
    this.woken?.();
  }

  starve(feed: Feed): void {
    this.starved.add(feed);
  }

  next(backlogsFirst?: boolean): Feed | undefined {
    return !this.starved.isEmpty && this.share.mayAsk
      ? this.starved.next()
      : this.stirred.next(backlogsFirst);
  }

  sleep(): Promise<void> {
    return new Promise((resolve) => (this.woken = resolve));
  }
}
