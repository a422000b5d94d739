/** What every bidder does, in a page or simulated. */

import { type Client, ReadError, type Written } from "keelway";
import type { Bid, Price, Venue } from "./rules.js";

const SIGN_UP_MS = 10_000;
/** How often a page asks whether the lot's nodes can answer, and how long they have. */
const PROBE_MS = 3_000;

const isStall = (error: unknown): boolean =>
  error instanceof ReadError && ["timeout", "busy", "unavailable"].includes(error.code);

export async function fetchVenue(site: string): Promise<Venue> {
  return (await (await fetch(`${site}/venue`)).json()) as Venue;
}

export class Bidder {
  /**
   * `key` is the public half of the client's key. `isAdmitted` says whether one of its bids has been
   * saved, which makes it a writer. Until then each bid needs an invitation.
   */
  constructor(
    private readonly site: string,
    private readonly venue: Venue,
    private readonly client: Client,
    private readonly key: string,
    private isAdmitted = false,
  ) {}

  /** The latest price, and then each new one until the lot is closed. */
  async *prices(): AsyncGenerator<Price> {
    const reader = await this.follow();
    for await (const entries of reader.batches()) {
      const entry = entries.findLast(({ kind }) => kind === "data");
      if (!entry) continue;
      const price = JSON.parse(entry.text) as Price;
      yield price;
      if (price.closed) return;
    }
  }

  /** Waits for as long as the nodes cannot answer. */
  private async follow(): ReturnType<Client["read"]> {
    for (;;) {
      try {
        return await this.client.read(this.venue.prices, { from: "last", follow: true });
      } catch (error) {
        if (!isStall(error)) throw error;
      }
    }
  }

  /** Keeps saying whether the lot is stalled, which a quiet one would otherwise look like. */
  async watchNodes(tell: (isStalled: boolean) => void): Promise<never> {
    for (;;) {
      const probes = [this.venue.bids, this.venue.prices].map((ns) =>
        this.client.locate(ns, { timeoutMs: PROBE_MS }),
      );
      tell(await Promise.all(probes).then(() => false, isStall));
      await new Promise((resolve) => setTimeout(resolve, PROBE_MS));
    }
  }

  /** A bid is named by its amount, so it counts once however many clicks, tabs or retries send it. */
  async bid(bid: Bid): Promise<Written> {
    const invitation = this.isAdmitted ? undefined : await this.signUp();
    const id = `bid ${bid.amount}`;
    const written = await this.client.write(this.venue.bids, JSON.stringify(bid), { id, invitation });
    this.isAdmitted ||= written.outcome === "saved";
    return written;
  }

  private async signUp(): Promise<string> {
    const response = await fetch(`${this.site}/signup`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ key: this.key }),
      signal: AbortSignal.timeout(SIGN_UP_MS),
    });
    if (!response.ok) throw new Error(`signing up failed with status ${response.status}`);
    return ((await response.json()) as { invitation: string }).invitation;
  }
}
