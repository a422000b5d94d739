/** A client does not give up on a network that works. */

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { saved } from "keelway";
import type { Request } from "../src/format/types.js";
import { client, dev, gateway, numbers, owner, texts } from "./network.js";
import { Wire } from "./wire.js";

test("a consumer that blocks for longer than the time-out loses nothing", async (t) => {
  const near = await client(t);
  const ns = await near.create(t.name);
  const writer = near.writer(ns);
  for (const text of numbers(300)) void writer.write(text);
  await writer.flush();
  const far = await client(t, { urls: (await Wire.to(t, dev.urls[0]!, { roundTripMs: 200 })).url });
  let count = 0;
  for await (const { seq } of await far.read(ns, { timeoutMs: 3000 })) {
    if (seq === 1) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3200);
    count++;
  }
  assert.equal(count, 301);
});

test("nor does it give a running follow a time-out", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  const following = texts(await bus.read(ns, { follow: true, timeoutMs: 3000 }), 1).catch(String);
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1000);
  await sleep(4000);
  saved(await bus.write(ns, "bid"));
  assert.deepEqual(await following, ["bid"]);
});

test("each page of a policy has its own time-out", async (t) => {
  const onePerPage = await gateway(t, {
    reply(reply) {
      if (reply.kind === "policy" && reply.page.entries.splice(1).length > 0) reply.page.more = true;
      return [reply];
    },
  });
  const near = await client(t);
  const ns = await near.create(t.name);
  for (let count = 0; count < 15; count++) saved(await near.grant(ns, owner.public));
  const far = await client(t, { urls: (await Wire.to(t, onePerPage, { roundTripMs: 200 })).url });
  assert.equal((await far.policy(ns, { timeoutMs: 3000 })).length, 16);
});

test("a name's next address is tried when the first accepts and stays silent", async (t) => {
  const { port } = new URL((await Wire.to(t, dev.urls[0]!)).url);
  const frozen = createServer((socket) => void socket.on("error", () => undefined).resume());
  await once(frozen.listen(Number(port), "127.0.0.2"), "listening");
  t.after(() => frozen.close());
  const found = ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 }));
  t.mock.method(
    dns,
    "lookup",
    (_host: string, _options: object, done: (error: null, all: typeof found) => void) =>
      setImmediate(done, null, found),
  );
  assert.ok((await client(t, { urls: `http://localhost:${port}`, discover: false })).url);
});

test("very many follows are asked for a part at a time", async (t) => {
  const FOLLOWS = 2500;
  let [asked, isOpen] = [0, false];
  const held: Request[] = [];
  const request = (request: Request) => {
    if (request.kind !== "query" || request.query.kind !== "follow")
      return isOpen ? [...held.splice(0), request] : [request];
    asked++;
    return isOpen ? [request] : (held.push(request), []);
  };
  const ns = await (await client(t)).create(t.name);
  const bus = await client(t, { urls: await gateway(t, { request }), discover: false });
  saved(await bus.change(ns, { kind: "set_public", public: true }));
  const readers = numbers(FOLLOWS).map(() => bus.read(ns, { from: "next", follow: true }));
  while (asked < 2000) await sleep(10);
  await bus.head(ns);
  assert.ok(asked < FOLLOWS);
  isOpen = true;
  await bus.head(ns);
  await Promise.all(readers);
});
