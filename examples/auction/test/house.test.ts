import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { type Client, connect, invite, Key, saved } from "keelway";
import { conduct, hammer, openLot } from "../src/auctioneer.js";
import { simulateCrowd } from "../src/crowd.js";
import { startDevnet } from "../src/devnet.js";
import { openHouse } from "../src/house.js";
import { isPlain } from "../src/rules.js";
import { test } from "./limited.js";

const { options } = await startDevnet(3);

test("a lot closes by itself, and the crowd goes home", async (t) => {
  const house = await openHouse(options, 3, 0);
  t.after(house.close);
  const wrong = await fetch(`${house.url}/signup`, { method: "POST", body: "me" });
  assert.equal(wrong.status, 400);
  await simulateCrowd(house.url, 3);
  assert.equal((await house.result).closed, true);
});

test("a bidder whose sign-up fails tries again", async (t) => {
  const house = await openHouse(options, 600, 0);
  t.after(house.close);
  const real = fetch;
  let signUps = 0;
  t.mock.method(globalThis, "fetch", (url: string, request?: RequestInit) => {
    if (!url.endsWith("/signup")) return real(url, request);
    if (++signUps === 2) void house.hammer();
    return Promise.reject(new TypeError("fetch failed"));
  });
  await simulateCrowd(house.url, 1);
  assert.equal((await house.result).closed, true);
});

test("a restarted auctioneer goes on from its last price, and passes over what is no bid", async (t) => {
  const [client, doomed] = [await connect(options), await connect(options)];
  t.after(() => client.close());
  const lot = { title: "", description: "", opening: 100, step: 10, closesAt: client.time() + 600_000 };
  const room = await openLot(client, "restart", lot, (await Key.generate()).public);
  const bid = async (name: string, amount: unknown) =>
    saved(await client.write(room.bids, JSON.stringify({ name, amount })));

  const stopped = assert.rejects(conduct(doomed, room), { code: "stopped" });
  const seq = await bid("first", 100);
  for await (const { text } of await client.read(room.prices, { follow: true }))
    if (text.includes(`"through":${seq},`)) break;
  doomed.close();
  await stopped;

  for (const [name, amount] of [
    ["second", 120],
    ["tie", 120],
    ["short", 125],
    ["text", "999"],
    ["part", 999.5],
    [" ", 999],
    ["sec\u200bond", 999],
    ["\u202edriht", 999],
  ]) {
    await bid(name as string, amount);
  }
  saved(await client.write(room.bids, new Uint8Array([0xff])));
  await hammer(client, room);
  const { leads, bids } = await conduct(client, room);
  assert.deepEqual([bids, leads.map(({ name }) => name)], [4, ["second", "first"]]);
});

test("a restarted auctioneer goes on though its predecessor's last price lands late", async (t) => {
  const [client, before] = [await connect(options), await connect(options)];
  t.after(() => (client.close(), before.close()));
  const lot = { title: "", description: "", opening: 100, step: 10, closesAt: client.time() + 600_000 };
  const room = await openLot(client, "late price", lot, (await Key.generate()).public);
  saved(await client.write(room.bids, JSON.stringify({ name: "only", amount: 100 })));
  await hammer(client, room);

  const late: Client["write"] = async (ns, data, options) => {
    saved(
      await before.write(ns, JSON.stringify({ lot, through: 1, bids: 0, leads: [], closed: false }), options),
    );
    return before.write(ns, data, options);
  };
  t.mock.method(client, "write", late, { times: 1 });
  const { closed, leads } = await conduct(client, room);
  assert.deepEqual([closed, leads.map(({ name }) => name)], [true, ["only"]]);
});

test("an invitation and a ban reach a later lot, and a bidder can neither flood it nor write its prices", async (t) => {
  const client = await connect(options);
  t.after(() => client.close());
  const [desk, guest, cheat] = await Promise.all([Key.generate(), Key.generate(), Key.generate()]);
  const lot = { title: "", description: "", opening: 100, step: 10, closesAt: client.time() + 600_000 };
  const { app } = await openLot(client, "earlier", lot, desk.public);
  await client.app(app).revoke(cheat.public);
  const room = await openLot(client, "later", lot, (await Key.generate()).public);
  const write = async (ns: string, key: Key, data: string) => {
    const invitation = await invite(desk, app, key.public, { app: true, expires: lot.closesAt });
    const written = await client.write(ns, data, { key, invitation });
    return written.outcome === "saved" ? "saved" : written.reason;
  };
  assert.equal(await write(room.bids, guest, "bid"), "saved");
  assert.equal(await write(room.bids, cheat, "bid"), "revoked");
  assert.equal(await write(room.prices, guest, "price"), "not_entitled");
  assert.equal(await write(room.bids, guest, "x".repeat(1001)), "over_size");
  const flood = await Promise.all(Array.from({ length: 100 }, () => write(room.bids, guest, "bid")));
  assert.ok(flood.includes("over_rate"));
});

test("names keep the joiners that their scripts and emoji need", () => {
  const names = [
    "\u0639\u0644\u06cc\u200c\u0631\u0636\u0627",
    "\u2764\ufe0f\u200d\u{1f525}",
    "a\u200db",
    "\u3164",
  ];
  assert.deepEqual(names.map(isPlain), [true, true, false, false]);
});

test("help, a bad flag and a port in use each get a message, and no stack trace", async (t) => {
  const house = await openHouse(options, 600, 0);
  t.after(() =>
    house
      .hammer()
      .then(() => house.result)
      .finally(house.close),
  );
  for (const [flags, code, words] of [
    [["--help"], 0, "--bidders"],
    [["--bids"], 1, "unknown option"],
    [["--seconds", "soon"], 1, "whole number"],
    [["--port", new URL(house.url).port], 1, "address already in use"],
  ] as const) {
    const ran = spawnSync(process.execPath, ["--import", "tsx", "src/main.ts", ...flags], {
      encoding: "utf8",
    });
    const said = ran.stdout + ran.stderr;
    assert.deepEqual([ran.status, said.includes(words), /^\s+at /m.test(said)], [code, true, false], said);
  }
});

test("sealed bids open for the auctioneer, and a copy does not", () => {
  assert.deepEqual(
    execFileSync("npm", ["run", "--silent", "sealed"], { encoding: "utf8" }).trim().split("\n"),
    [
      "a late bid is refused",
      "entry 3: 89 bytes, $500",
      "entry 4: 89 bytes, $725",
      "entry 5: 89 bytes, $610",
      "entry 6: 89 bytes, does not open",
      "entry 4 wins with $725",
    ],
  );
});
