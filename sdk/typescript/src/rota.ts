/** The order in which one consumer's feeds get their turns. */

import pLimit from "p-limit";
import { type Budget, Share } from "./budget.js";
import type { Feed, Owner } from "./feed.js";

/** How many namespaces look for their first entry at once. Each may get 1 MiB. */
const SEEKING = 16;

export class Rota implements Owner {
  readonly share: Share;
  readonly inTurn = pLimit(SEEKING);
  /** The feeds that may have entries. */
  private readonly stirred = new Set<Feed>();
  /** The feeds that wait for room in the budget. */
  private readonly starved = new Set<Feed>();
  private woken: (() => void) | undefined;

  constructor(budget: Budget) {
    this.share = new Share(budget);
  }

  /** Ends the consumer's `sleep`. */
  wake(feed?: Feed): void {
    if (feed) this.stirred.add(feed);
    this.woken?.();
  }

  starve(feed: Feed): void {
    this.starved.add(feed);
  }

  next(): Feed | undefined {
    const queue = this.starved.size > 0 && this.share.mayAsk ? this.starved : this.stirred;
    const [feed] = queue;
    if (feed) queue.delete(feed);
    return feed;
  }

  sleep(): Promise<void> {
    return new Promise((resolve) => (this.woken = resolve));
  }
}
