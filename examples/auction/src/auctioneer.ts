/**
 * The auctioneer reads every bid and publishes the leading price in a small public namespace, so that
 * a crowd need not read the bids. Its whole state is the last price, so it can be restarted at any time.
 */

import { setTimeout as sleep } from "node:timers/promises";
import { type Client, saved, WriteError, type Written } from "keelway";
import { fold, type Lot, type Price } from "./rules.js";

/** Prices are published no more often than this, however fast bids come. */
const PUBLISH_EVERY_MS = 50;

export interface Room {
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

/** Makes a lot's two namespaces and publishes its first price. `inviter` may let bidders in. */
export async function openLot(client: Client, name: string, lot: Lot, inviter: string): Promise<Room> {
  const [bids, prices] = await Promise.all([client.create(`${name}/bids`), client.create(`${name}/prices`)]);
  saved(await client.grant(bids, inviter, { role: "inviter" }));
  // The committee enforces the closing time, even if the auctioneer is down then.
  saved(await client.change(bids, { kind: "close_at", time: lot.closesAt }));
  saved(await client.change(prices, { kind: "set_public", public: true }));
  const first: Price = { lot, through: 0, bids: 0, leads: [], closed: false };
  saved(await client.write(prices, JSON.stringify(first)));
  return { bids, prices };
}

/** Puts the end of bidding in the log, where it has a place among the bids. */
export const hammer = (client: Client, { bids }: Room): Promise<number> =>
  insist(() => client.change(bids, { kind: "close" }, { id: "hammer" }));

async function lastPrice(client: Client, room: Room): Promise<{ price: Price; seq: number }> {
  let last!: { price: Price; seq: number };
  for await (const { text, seq } of await client.read(room.prices, { from: "last" })) {
    last = { price: JSON.parse(text) as Price, seq };
  }
  return last;
}

const isOvertaken = (error: unknown): boolean =>
  error instanceof WriteError && ["conflict", "seq_passed"].includes(error.written.reason);

/** Folds bids into prices until the lot is closed, and returns the result. */
export async function conduct(client: Client, room: Room): Promise<Price> {
  let last = await lastPrice(client, room);
  let { price } = last;
  if (price.closed) return price;

  const publish = async () => {
    while (!last.price.closed) {
      await sleep(PUBLISH_EVERY_MS, undefined, { signal: stop.signal });
      const [now, expectSeq] = [price, last.seq + 1];
      if (now.through <= last.price.through) continue;
      // With `expectSeq`, a second auctioneer cannot publish an older price after a newer.
      const write = () =>
        client.write(room.prices, JSON.stringify(now), { id: `price ${expectSeq}`, expectSeq });
      try {
        last = { price: now, seq: await insist(write) };
      } catch (error) {
        if (!isOvertaken(error)) throw error;
        // A price that was on its way at a restart can land after this run has begun.
        last = await lastPrice(client, room);
      }
    }
  };
  const stop = new AbortController();
  const reader = await client.read(room.bids, { from: price.through + 1, follow: true });
  const read = async () => {
    for await (const entry of reader) if ((price = fold(price, entry)).closed) break;
  };
  const closeOnTime = async () => {
    await sleep(Math.max(0, price.lot.closesAt - client.time()), undefined, { signal: stop.signal });
    await hammer(client, room);
  };
  try {
    const finished = Promise.all([read(), publish()]);
    await Promise.race([finished, closeOnTime().then(() => finished)]);
    return last.price;
  } finally {
    stop.abort();
    reader.close();
  }
}
