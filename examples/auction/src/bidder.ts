/** What every bidder does, in a page or simulated. */

import type { Client, Written } from "keelway";
import type { Bid, Price, Venue } from "./rules.js";

export async function fetchVenue(site: string): Promise<Venue> {
  return (await (await fetch(`${site}/venue`)).json()) as Venue;
}

export class Bidder {
  /** Whether a bid has been saved, which makes the key a writer. Until then each bid needs an invitation. */
  private isAdmitted = false;

  /** `key` is the public half of the client's key. */
  constructor(
    private readonly site: string,
    private readonly venue: Venue,
    private readonly client: Client,
    private readonly key: string,
  ) {}

  /** The latest price, and then each new one until the lot is closed. */
  async *prices(): AsyncGenerator<Price> {
    const reader = await this.client.read(this.venue.prices, { from: "last", follow: true });
    for await (const entries of reader.batches()) {
      const entry = entries.findLast(({ kind }) => kind === "data");
      if (!entry) continue;
      const price = JSON.parse(entry.text) as Price;
      yield price;
      if (price.closed) return;
    }
  }

  async bid(bid: Bid): Promise<Written> {
    const invitation = this.isAdmitted ? undefined : await this.signUp();
    const written = await this.client.write(this.venue.bids, JSON.stringify(bid), { invitation });
    this.isAdmitted ||= written.outcome === "saved";
    return written;
  }

  private async signUp(): Promise<string> {
    const response = await fetch(`${this.site}/signup`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ key: this.key }),
    });
    if (!response.ok) throw new Error(`signing up failed with status ${response.status}`);
    return ((await response.json()) as { invitation: string }).invitation;
  }
}
