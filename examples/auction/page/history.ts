/**
 * This browser's bids on one lot, shared by all its tabs. Each bid has a storage key of its own, so
 * no tab ever writes over what another has recorded.
 */

import type { Bid } from "../src/rules.js";

/** One of this browser's bids. */
export interface Mine extends Bid {
  /** Its number if it was saved, or else why not. With neither, it is on its way. */
  seq?: number;
  trouble?: string;
  /** The tab that is sending it, while it is on its way. */
  tab?: string;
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

  /** A bid that was saved stays saved, whatever becomes of a repeat. */
  record(bid: Mine): void {
    if (this.bid(bid.amount)?.seq === undefined)
      localStorage.setItem(this.prefix + bid.amount, JSON.stringify(bid));
    this.changed();
  }
}
