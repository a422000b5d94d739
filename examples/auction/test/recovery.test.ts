import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, Key, ReadError, saved } from "keelway";
import { conduct, hammer, openLot } from "../src/auctioneer.js";
import { Bidder, fetchVenue } from "../src/bidder.js";
import { startDevnet } from "../src/devnet.js";
import { openHouse } from "../src/house.js";

const { options } = await startDevnet(3);

test("an auctioneer passes over a change of policy, and folds afresh if its bids were lost", async (t) => {
  const client = await connect(options);
  t.after(() => client.close());
  const lot = { title: "", description: "", opening: 100, step: 10, closesAt: client.time() + 600_000 };
  const room = await openLot(client, "recovered", lot, (await Key.generate()).public);
  const through = saved(await client.write(room.bids, JSON.stringify({ name: "Cat", amount: 200 })));
  const [leads, cursor] = [[{ name: "Ben", amount: 500, key: "", seq: through }], "of lost bids"];
  saved(
    await client.write(room.prices, JSON.stringify({ lot, through, bids: 1, leads, closed: false, cursor })),
  );
  saved(await client.set(room.prices, { public: true }));
  await hammer(client, room);

  const read = client.read.bind(client);
  const diverged = new ReadError("diverged", room.bids, { recovery: { decree: { era: 1 } } as never });
  t.mock.method(client, "read", (...[ns, given]: Parameters<typeof read>) =>
    given?.resume === cursor ? Promise.reject(diverged) : read(ns, given),
  );
  assert.equal((await conduct(client, room)).leads[0]?.name, "Cat");
});

test("a running auctioneer waits for frozen prices to be resumed", async (t) => {
  const client = await connect(options);
  t.after(() => client.close());
  const lot = { title: "", description: "", opening: 100, step: 10, closesAt: client.time() + 600_000 };
  const room = await openLot(client, "frozen", lot, (await Key.generate()).public);
  await hammer(client, room);
  const frozen = { outcome: "not_yet", reason: "frozen", era: 1 } as const;
  t.mock.method(client, "write", () => Promise.resolve(frozen), { times: 2 });
  assert.equal((await conduct(client, room)).closed, true);
});

test("a bidder whose admission was lost signs up again", async (t) => {
  const house = await openHouse(options, 600, 0);
  t.after(house.close);
  const [venue, key] = [await fetchVenue(house.url), await Key.generate()];
  const client = await connect({ urls: venue.urls, network: venue.network, key });
  t.after(() => client.close());
  const bidder = new Bidder(house.url, venue, client, key.public, true);
  const { outcome } = await bidder.bid({ name: "Cat", amount: 200 });
  await house.hammer();
  await house.result;
  assert.equal(outcome, "saved");
});
