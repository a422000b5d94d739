/** What every bidder does, in a page or simulated. */

import { type Client, ReadError, type Written } from "keelway";
import type { Bid, Price, Venue } from "./rules.js";

/** How long a bid may take to arrive. Nobody wants one to land long after it was made. */
export const BID_LIFETIME_MS = 30_000;
const RESEND_MS = 500;
const SIGN_UP_MS = 10_000;
/** How often a page asks whether the lot's nodes can answer, and how long they have. */
const PROBE_MS = 3_000;

/** Whether the price takes in the bids. It is `behind` if the lot's nodes answer, but the auctioneer has not kept up. */
export type Health = "live" | "behind" | "stalled";

const sleep = (ms: number): Promise<void> => new Promise((resolve) => setTimeout(resolve, ms));

const isStall = (error: unknown): boolean =>
  error instanceof ReadError && ["timeout", "busy", "unavailable"].includes(error.code);

export async function fetchVenue(site: string): Promise<Venue> {
  return (await (await fetch(`${site}/venue`)).json()) as Venue;
}

export class Bidder {
  /** The last entry of the bids that the latest price takes in. */
  private through = 0;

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
      this.through = price.closed ? Infinity : price.through;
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

  /** Keeps saying how the lot is, since one in trouble would otherwise look like a quiet one. */
  async watch(tell: (health: Health) => void): Promise<never> {
    for (let due = 0; ; await sleep(PROBE_MS)) {
      const probe = (ns: string) => this.client.locate(ns, { timeoutMs: PROBE_MS });
      const [bids] = await Promise.all([probe(this.venue.bids), probe(this.venue.prices)]).catch(() => []);
      tell(!bids ? "stalled" : this.through < due ? "behind" : "live");
      due = bids?.lastSeq ?? due;
    }
  }

  /** Sends a bid again until it is saved or refused, which it is at the latest once its lifetime is over. */
  async settle(written: Written): Promise<Written> {
    while ((written.outcome === "unknown" || written.outcome === "not_yet") && written.write) {
      await sleep(RESEND_MS);
      written = await this.client.submit(written.write);
    }
    this.isAdmitted ||= written.outcome === "saved";
    return written;
  }

  /** A bid is named by its amount, so it counts once however many clicks, tabs or retries send it. */
  async bid(bid: Bid): Promise<Written> {
    const invitation = this.isAdmitted ? undefined : await this.signUp();
    const id = `bid ${bid.amount}`;
    const written = await this.client.write(this.venue.bids, JSON.stringify(bid), {
      id,
      invitation,
      lifetimeMs: BID_LIFETIME_MS,
    });
    // A recovery may have lost the bid that admitted this key.
    if (!invitation && written.outcome === "not_yet" && written.reason === "not_writer") {
      this.isAdmitted = false;
      return this.bid(bid);
    }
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
