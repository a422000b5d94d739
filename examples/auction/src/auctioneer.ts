/**
 * The auctioneer reads every bid and publishes the leading price in a small public namespace, so that
 * a crowd need not read the bids. Its whole state is the last price, so it can be restarted at any time.
 */

import { setTimeout as sleep } from "node:timers/promises";
import {
  type Client,
  type ClosingState,
  ReadError,
  saved,
  type Settings,
  WriteError,
  type Written,
} from "keelway";
import { eraOf, fold, type Lot, type Price } from "./rules.js";

/** Prices are published no more often than this, however fast bids come. */
const PUBLISH_EVERY_MS = 50;

export interface Room {
  app: string;
  bids: string;
  prices: string;
}

/** Repeats a write that has an ID, and so lands once, until its fate is known. */
async function insist(write: () => Promise<Written>): Promise<number> {
  for (;;) {
    const written = await write();
    const mayYetLand =
      written.outcome === "unknown" || (written.outcome === "refused" && written.reason === "expired");
    if (!mayYetLand) return saved(written);
    await sleep(PUBLISH_EVERY_MS);
  }
}

/** A bid fits in this, and a person bids no faster. So no bidder can flood a lot, or fill the house's ticket. */
const BIDDERS_LIMITS: Settings = {
  maxPayload: 1000,
  writesPerKey: { amount: 20, perMs: 4000 },
  bytesPerKey: { amount: 1_000_000, perMs: 86_400_000 },
};

/** Makes a lot's two namespaces and publishes its first price. `inviter` may let bidders into all the house's lots. */
export async function openLot(client: Client, name: string, lot: Lot, inviter: string): Promise<Room> {
  const house = client.app(await client.create("auction-house"));
  await house.grant(inviter, { role: "inviter" });
  // The prices are no part of the app, so that its invitations do not count there.
  const [bids, prices] = await Promise.all([house.create(`${name}/bids`), client.create(`${name}/prices`)]);
  // The committee extends and closes the lot, even if the auctioneer is down then.
  const close = { closeAt: lot.closesAt, extendMs: lot.extendMs, closeBy: lot.closesBy };
  saved(await client.set(bids, { ...close, ...BIDDERS_LIMITS }));
  saved(await client.set(prices, { public: true }));
  const first: Price = { lot, through: 0, bids: 0, leads: [], closed: false };
  saved(await client.write(prices, JSON.stringify(first)));
  return { app: house.catalog, bids, prices };
}

/** Ends the bidding before its time. */
export const hammer = (client: Client, { bids }: Room): Promise<number> =>
  insist(() => client.change(bids, { kind: "close" }, { id: "hammer" }));

/** `seq` is the namespace's last number, which may be that of a later change of policy. */
async function lastPrice(client: Client, room: Room): Promise<{ price: Price; seq: number; era: number }> {
  const { lastSeq: seq, era } = await client.head(room.prices);
  for await (const { text } of await client.read(room.prices, { from: "last-data", to: seq }))
    return { price: JSON.parse(text) as Price, seq, era };
  throw new Error("the lot has no price: open it first");
}

const isOvertaken = (error: unknown): boolean =>
  error instanceof WriteError &&
  ["conflict", "seq_passed", "seq_ahead", "other_era", "frozen"].includes(error.written.reason);

/** Folds bids into prices until the lot is closed, and returns the result. */
export async function conduct(client: Client, room: Room): Promise<Price> {
  for (let isAfresh = false; ; isAfresh = true) {
    try {
      return await foldBids(client, room, isAfresh);
    } catch (error) {
      // A recovery has lost bids that the price takes in, and a fold cannot be undone.
      if (!(error instanceof ReadError && error.recovery)) throw error;
    }
  }
}

async function foldBids(client: Client, room: Room, isAfresh: boolean): Promise<Price> {
  let last = await lastPrice(client, room);
  let { price } = last;
  if (price.closed) return price;
  if (isAfresh) price = { lot: price.lot, through: 0, bids: 0, leads: [], closed: false };

  let closing: ClosingState | undefined;
  /** A lot is shown as closed only once its last bid is folded in. */
  const present = (): Price => ({
    ...price,
    lot: { ...price.lot, closesAt: closing?.closesAt ?? price.lot.closesAt },
    closed: closing?.closed === true && closing.lastSeq <= price.through,
  });
  const publish = async () => {
    while (!last.price.closed) {
      await sleep(PUBLISH_EVERY_MS, undefined, { signal: stop.signal });
      const [now, expectSeq] = [present(), last.seq + 1];
      const isNews = now.closed || now.lot.closesAt > last.price.lot.closesAt;
      const lead = eraOf(now) - eraOf(last.price) || now.through - last.price.through;
      if (lead < (isNews ? 0 : 1)) continue;
      // With `expectSeq`, a second auctioneer cannot publish an older price after a newer.
      const write = () =>
        client.write(room.prices, JSON.stringify(now), {
          id: `price ${expectSeq}`,
          expectSeq,
          era: last.era,
        });
      try {
        last = { ...last, price: now, seq: await insist(write) };
      } catch (error) {
        if (!isOvertaken(error)) throw error;
        // A price that was on its way at a restart can land after this run has begun, and a recovery can lose some.
        last = await lastPrice(client, room);
      }
    }
  };
  const stop = new AbortController();
  const reader = await client.read(room.bids, {
    resume: price.cursor ?? `${room.bids}:${price.through}`,
    follow: true,
  });
  const read = async () => {
    for await (const entries of reader.batches())
      price = { ...entries.reduce(fold, price), cursor: reader.cursor() };
  };
  const watch = async () => {
    for await (const state of client.closing(room.bids)) {
      if (stop.signal.aborted) return;
      closing = state;
    }
  };
  try {
    await Promise.race([publish(), Promise.all([read(), watch()])]);
    return last.price;
  } finally {
    stop.abort();
    reader.close();
  }
}
