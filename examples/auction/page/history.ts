/**
 * This browser's bids on one lot, shared by all its tabs. Each bid has a storage key of its own, so
 * no tab ever writes over what another has recorded.
 */

import type { Bid } from "../src/rules.js";

/** What became of a bid: its number if it was saved, or else why not. With neither, it is on its way. */
export interface Fate {
  seq?: number;
  /** The latest era in which it was known to be saved. */
  era?: number;
  trouble?: string;
}

/** One of this browser's bids. */
export interface Mine extends Bid, Fate {
  /** While it is on its way: the tab that is sending it, and the network's time after which no tab may. */
  tab?: string;
  deadline?: number;
}

export class History {
  private readonly prefix: string;

  /** `changed` is called when this tab or another has changed the history. */
  constructor(
    lot: string,
    private readonly changed: () => void,
  ) {
    this.prefix = `bid ${lot} `;
    addEventListener("storage", changed);
  }

  /** The highest first. */
  get bids(): Mine[] {
    const names = Object.keys(localStorage).filter((name) => name.startsWith(this.prefix));
    const bids = names.flatMap((name) => this.bid(Number(name.slice(this.prefix.length))) ?? []);
    return bids.sort((a, b) => b.amount - a.amount);
  }

  /** A browser has one key, and so is one bidder. It keeps the name of its first bid that may count. */
  get name(): string | undefined {
    return this.bids.findLast(({ trouble }) => trouble === undefined)?.name;
  }

  bid(amount: number): Mine | undefined {
    return (JSON.parse(localStorage.getItem(this.prefix + amount) ?? "null") as Mine | null) ?? undefined;
  }

  record(bid: Mine): void {
    localStorage.setItem(this.prefix + bid.amount, JSON.stringify(bid));
    this.changed();
  }
}
