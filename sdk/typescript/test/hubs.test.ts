/** Hints from a gateway that the test controls. The conformance suite has real ones. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Options } from "keelway";
import type { Reply, ReplyOf, Request } from "../src/format/types.js";
import { client, dev, gateway, type Meddler, numbers, texts } from "./network.js";

type Steer = ReplyOf<"steer">["steer"];
const [ROAMS, VISITS] = [Number.MAX_SAFE_INTEGER - 3, Number.MAX_SAFE_INTEGER - 4];
const isAsking = (request: Request, tag: number) => request.kind === "cancel" && request.tag === tag;

/** A gateway that counts writes and connections, and lets the test speak in its name. */
async function watched(t: TestContext, meddler: Meddler = {}) {
  const seen = { writes: 0, visits: 0, node: "", offer: undefined as ((steer: Steer) => void) | undefined };
  const url = await gateway(t, {
    request: (request, answer) => {
      if (request.kind === "write") seen.writes++;
      if (isAsking(request, VISITS)) seen.visits++;
      if (isAsking(request, ROAMS) || isAsking(request, VISITS))
        seen.offer = (steer) => answer({ kind: "steer", steer });
      return meddler.request?.(request, answer) ?? [request];
    },
    reply: (reply) => {
      if (reply.kind === "hello") seen.node = reply.node;
      return meddler.reply?.(reply) ?? [reply];
    },
  });
  return Object.assign(seen, { url });
}

/** A client that follows its own bids, and has offered to move. */
async function bidder(t: TestContext, urls: string[], options: Partial<Options> = {}) {
  const ns = await (await client(t)).create(t.name);
  const places: string[] = [];
  const bus = await client(t, { urls, onStatus: (now) => now.connected && places.push(now.url), ...options });
  const reader = await bus.read(ns, { follow: true });
  const bids: Promise<unknown>[] = [];
  const bidUntil = async (isDone: () => unknown) => {
    while (!isDone()) {
      bids.push(bus.write(ns, String(bids.length)).then(({ outcome }) => assert.equal(outcome, "saved")));
      await sleep(5);
    }
  };
  const check = async () => {
    await Promise.all(bids);
    assert.deepEqual((await texts(reader, bids.length)).sort(), numbers(bids.length).sort());
    return bids.length;
  };
  return { places, bids, bidUntil, check };
}

test("a client moves to a hub and home again, and sends no bid twice", async (t) => {
  const [home, hub] = [await watched(t), await watched(t)];
  const { places, bidUntil, check } = await bidder(t, [home.url]);
  await bidUntil(() => home.offer);
  home.offer!({ kind: "to", hubs: [{ node: home.node, url: hub.url, isInsider: true }] });
  await bidUntil(() => hub.writes >= 20);
  hub.offer!({ kind: "over" });
  await bidUntil(() => places.length === 3);
  assert.equal(await check(), home.writes + hub.writes);
  assert.deepEqual(places, [home.url, hub.url, home.url]);
});

test("a hub's advice moves a client once, and only to a hub that it may use", async (t) => {
  const [home, first, second] = [await watched(t), await watched(t), await watched(t)];
  const { places, bidUntil, check } = await bidder(t, [home.url]);
  const advise = async (from: typeof home, { url }: typeof home, isInsider: boolean) => {
    from.offer!({ kind: "to", hubs: [{ node: home.node, url, isInsider }] });
    const seen = from.writes;
    await bidUntil(() => from.writes >= seen + 20 || places.at(-1) !== from.url);
  };
  await bidUntil(() => home.offer);
  await advise(home, first, true);
  await bidUntil(() => first.writes > 0);
  await advise(first, second, false);
  assert.equal(places.at(-1), first.url);
  await advise(first, second, true);
  await bidUntil(() => second.writes > 0);
  await advise(second, first, true);
  assert.equal(await check(), home.writes + first.writes + second.writes);
  assert.deepEqual(places, [home.url, first.url, home.url, second.url]);
});

test("hubs that are outsiders, have another key or are full are passed over", async (t) => {
  const full: Reply = { kind: "steer", steer: { kind: "full" } };
  const refusing: Meddler = { reply: (reply) => [reply.kind === "steer" ? full : reply] };
  const [home, outsider, impostor, listed] = [
    await watched(t),
    await watched(t),
    await watched(t),
    await watched(t),
  ];
  const crowded = await watched(t, refusing);
  const { places, bidUntil, check } = await bidder(t, [home.url, `${listed.url}/`]);
  await bidUntil(() => home.offer);
  const { node } = home;
  const hubs = [
    { node, url: outsider.url, isInsider: false },
    { node: dev.key!.public, url: impostor.url, isInsider: true },
    { node, url: crowded.url, isInsider: true },
    { node, url: listed.url, isInsider: false },
  ];
  home.offer!({ kind: "to", hubs });
  await bidUntil(() => listed.writes > 0);
  await check();
  assert.deepEqual(places, [home.url, `${listed.url}/`]);
  assert.deepEqual([outsider.node, impostor.visits, crowded.visits, crowded.writes], ["", 0, 1, 0]);
});

test("bids that the old node sits on are sent to the hub", async (t) => {
  let swallows = false;
  const home = await watched(t, {
    request: (request) => (swallows && request.kind === "write" ? [] : [request]),
  });
  const hub = await watched(t);
  const { places, bidUntil, check } = await bidder(t, [home.url]);
  await bidUntil(() => home.offer);
  swallows = true;
  home.offer!({ kind: "to", hubs: [{ node: home.node, url: hub.url, isInsider: true }] });
  await bidUntil(() => hub.writes > 0);
  await check();
  assert.equal(places[1], hub.url);
});

test("a client that stays makes no offer", async (t) => {
  const home = await watched(t);
  const { bids, bidUntil, check } = await bidder(t, [home.url], { stay: true });
  await bidUntil(() => bids.length === 100);
  await check();
  assert.equal(home.offer, undefined);
});
