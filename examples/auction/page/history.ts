/**
 * This browser's bids on one lot, shared by all its tabs. Each bid has a storage key of its own, so
 * no tab ever writes over what another has recorded.
 */

/** One of this browser's bids. */
export interface Mine {
  amount: number;
  /** Its number if it was saved, or else why not. With neither, it is on its way. */
  seq?: number;
  trouble?: string;
}

export class History {
  /** The amounts that this tab is sending. After a reload, the outbox brings them back. */
  private readonly sending = new Set<number>();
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
    const amounts = new Set([
      ...this.sending,
      ...names.map((name) => Number(name.slice(this.prefix.length))),
    ]);
    return [...amounts].sort((a, b) => b - a).map((amount) => this.bid(amount));
  }

  bid(amount: number): Mine {
    const kept = JSON.parse(localStorage.getItem(this.prefix + amount) ?? "null") as Mine | null;
    return kept && (kept.seq !== undefined || !this.sending.has(amount)) ? kept : { amount };
  }

  start(amount: number): void {
    this.sending.add(amount);
    this.changed();
  }

  /** A bid that was saved stays saved, whatever became of a repeat. */
  finish(bid: Mine): void {
    if (this.bid(bid.amount).seq === undefined)
      localStorage.setItem(this.prefix + bid.amount, JSON.stringify(bid));
    this.sending.delete(bid.amount);
    this.changed();
  }
}
