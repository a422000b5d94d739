/** JavaScript has no compiler to catch an option that a call does not take. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, invite, Key } from "keelway";
import { client, dev } from "./network.js";

test("no call ignores an option that it does not know, and none writes", async (t) => {
  const [bus, key] = [await client(t), await Key.generate()];
  const ns = await bus.create("options");
  const written = await bus.write(ns, "first");
  const wrong = (options: object = {}) => ({ ...options, expectedSeq: 2 }) as never;
  const calls: Record<string, () => unknown> = {
    connect: () => connect(wrong({ urls: dev.urls, network: dev.network })),
    create: () => bus.create("other", wrong()),
    resume: () => bus.resume(ns, wrong()),
    write: () => bus.write(ns, "bid", wrong()),
    submit: () => bus.submit(written.write!, wrong()),
    receipt: () => bus.receipt(written, wrong()),
    writer: () => bus.writer(ns, wrong()),
    "a writer's write": () => bus.writer(ns).write("bid", wrong()),
    change: () => bus.change(ns, { kind: "close" }, wrong()),
    "a change's field": () => bus.change(ns, wrong({ kind: "close" })),
    "a rate's field": () => bus.set(ns, { writesPerKey: wrong({ amount: 1, perMs: 1000 }) }),
    set: () => bus.set(ns, { open: true }, wrong()),
    grant: () => bus.grant(ns, key.public, wrong()),
    revoke: () => bus.revoke(ns, key.public, wrong()),
    "the grants' field": () => bus.revoke(ns, key.public, { grants: wrong({ kind: "fall" }) }),
    read: () => bus.read(ns, wrong()),
    readApp: () => bus.readApp(ns, wrong()),
    join: () => bus.join("group", wrong({ ns })),
    lag: () => bus.lag("group", wrong({ ns })),
    seek: () => bus.seek("group", `${ns}:1`, wrong({ ns })),
    head: () => bus.head(ns, wrong()),
    policy: () => bus.policy(ns, wrong()),
    closing: () => bus.closing(ns, wrong()),
    app: () => bus.app(ns, wrong()),
    "an app's create": () => bus.app(ns).create("lot", wrong()),
    "an app's grant": () => bus.app(ns).grant(key.public, wrong()),
    "an app's revoke": () => bus.app(ns).revoke(key.public, wrong()),
    "an app's rotate": () => bus.app(ns).rotate(key.public, wrong()),
    "an app's invite": () => bus.app(ns).invite(key.public, wrong({ expires: 0 })),
    locate: () => bus.locate(ns, wrong()),
    invite: () => invite(key, ns, key.public, wrong({ expires: 0 })),
  };
  const tried = (call: () => unknown) => Promise.resolve().then(call);
  for (const [name, call] of Object.entries(calls))
    await assert.rejects(tried(call), { name: "TypeError", message: /`expectedSeq`/ }, name);
  await assert.rejects(
    tried(() => bus.writer(ns).write("bid", { expectSeq: 3 } as never)),
    /`expectSeq`/,
  );
  await assert.rejects(
    tried(() => bus.writer(ns, { era: 1 } as never)),
    /`era`/,
  );
  await assert.rejects(
    tried(() => bus.write(ns, "bid", "my id" as never)),
    /an object/,
  );
  await assert.rejects(bus.lag("group", { app: ns, ns }), /either `app` or `ns`/);
  assert.equal((await bus.head(ns)).lastSeq, 2);
});

test("a namespace whose name looks like an ID is still reached by its own ID", async (t) => {
  const bus = await client(t);
  const lot = await bus.create("lot");
  await assert.rejects(bus.create(lot), /looks like an ID/);
  const prices = await bus.createAny(lot, {});
  assert.equal(bus.namespace(lot), prices);
  await bus.write(prices, "price");
  assert.deepEqual([(await bus.head(lot)).lastSeq, (await bus.head(prices)).lastSeq], [1, 2]);
});
