/** What every bidder does, in a page or simulated. */

import { type Client, ReadError, type Written } from "keelway";
import { type Bid, bidId, type Price, type Venue } from "./rules.js";

/** How long a bid may take to arrive. Nobody wants one to land long after it was made. */
export const BID_LIFETIME_MS = 30_000;
/** A page gets a new price no more often than this, however fast they are published. */
const PRICE_EVERY_MS = 200;
const RESEND_MS = 500;
/** How far this client's reckoning of the network's time may be ahead of the committee's. */
const CLOCK_SLACK_MS = 2_000;
const ASK_AGAIN_MS = 1_000;
const SIGN_UP_MS = 10_000;
/** How often a page asks whether the lot's nodes can answer, and how long they have. */
const PROBE_MS = 3_000;

/** Whether the price takes in the bids. It is `behind` if the lot's nodes answer, but the auctioneer has not kept up. */
export type Health = "live" | "behind" | "stalled";

const sleep = (ms: number): Promise<void> => new Promise((resolve) => setTimeout(resolve, ms));

const isStall = (error: unknown): boolean =>
  error instanceof ReadError && ["timeout", "busy", "unavailable"].includes(error.code);

class SignUpError extends Error {}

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

  /** The newest price, again and again until the lot is closed. */
  async *prices(): AsyncGenerator<Price> {
    for await (const entry of await this.follow()) {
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
        return await this.client.read(this.venue.prices, { follow: true, latestMs: PRICE_EVERY_MS });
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

  /**
   * Places a bid that may land until `deadline`, by the network's time, and waits until it is saved or refused.
   * If signing up fails, it throws and has sent nothing.
   */
  async bid(bid: Bid, deadline = this.client.time() + BID_LIFETIME_MS): Promise<Written> {
    const invitation = this.isAdmitted
      ? undefined
      : await this.signUp().catch((cause: unknown) => {
          throw new SignUpError(`signing up failed: ${String(cause)}`);
        });
    const lifetimeMs = deadline - this.client.time();
    if (lifetimeMs <= 0) return this.pursue(bid, deadline);
    const written = await this.write(bid, { invitation, lifetimeMs });
    // A recovery may have lost the bid that admitted this key.
    if (!invitation && written.outcome === "not_yet" && written.reason === "not_writer") {
      this.isAdmitted = false;
      return this.pursue(bid, deadline);
    }
    return this.settle(written);
  }

  /** As `bid`, for one that may have been sent already. After `deadline` it only asks what became of it. */
  async pursue(bid: Bid, deadline: number): Promise<Written> {
    for (; ; await sleep(ASK_AGAIN_MS)) {
      try {
        const isOver = this.client.time() > deadline + CLOCK_SLACK_MS;
        // Entry 1 is the lot's creation, so this write cannot land. It is still told if its ID is saved.
        const fate = await this.settle(await this.write(bid, { expectSeq: 1 }));
        const isUnused = fate.outcome === "refused" && fate.reason === "seq_passed";
        if (isUnused ? isOver : fate.outcome !== "unknown") return fate;
        if (this.client.time() < deadline) return await this.bid(bid, deadline);
      } catch (error) {
        if (!(error instanceof SignUpError)) throw error;
      }
    }
  }

  private write(bid: Bid, options: Parameters<Client["write"]>[2]): Promise<Written> {
    return this.client.write(this.venue.bids, JSON.stringify(bid), { ...options, id: bidId(bid) });
  }

  /**
   * Sends the same bytes again until they are saved or refused, as they are at the latest after their deadline. Only a
   * withdrawal ends that sooner, since no sign-up undoes it.
   */
  private async settle(written: Written): Promise<Written> {
    while ((written.outcome === "unknown" || written.outcome === "not_yet") && written.write) {
      if (written.reason === "withdrawn") break;
      await sleep(RESEND_MS);
      written = await this.client.submit(written.write);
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
    if (!response.ok) throw new Error(`the server answered with status ${response.status}`);
    return ((await response.json()) as { invitation: string }).invitation;
  }
}
