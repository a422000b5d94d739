/** A change of several entries has one ID and one outcome. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { type Client, Key, type Options, saved } from "keelway";
import { decode } from "../src/format/codec.js";
import { LIMITS, Write } from "../src/format/types.js";
import { split } from "../src/format/write.js";
import { memoryStore } from "./memory.js";
import { behind, client, crowd } from "./network.js";

const last = await Key.generate();
const keys = [...crowd(LIMITS.keysPerChange), last.public];

/** Starts a revocation whose client is closed as its first entry goes out. */
async function interrupted(t: TestContext, options: Partial<Options> = {}) {
  const { bus, ns }: { bus: Client; ns: string } = await behind(
    t,
    {
      request(request) {
        if (request.kind !== "write" || decode(Write, request.write).expectSeq !== null) return [request];
        return (bus.close(), []);
      },
    },
    options,
  );
  const written = await bus.revoke(ns, keys);
  assert.equal(written.outcome, "unknown");
  return { ns, written };
}

async function assertWhole(bus: Client, ns: string) {
  assert.deepEqual(
    (await bus.policy(ns)).map(({ kind }) => kind),
    ["create", "revoke", "revoke"],
  );
  assert.equal((await bus.write(ns, "bid", { key: last })).outcome, "refused");
}

test("submitting its bytes finishes it", async (t) => {
  const [{ ns, written }, bus] = [await interrupted(t), await client(t)];
  for (let run = 0; run < 2; run++) assert.equal(saved(await bus.submit(written.write!)), 3);
  await assertWhole(bus, ns);
});

test("repeating it under its ID finishes it", async (t) => {
  const [{ ns, written }, bus] = [await interrupted(t), await client(t)];
  assert.equal(saved(await bus.revoke(ns, keys, { id: written.id })), 3);
  assert.equal(saved(await bus.submit(written.write!)), 3);
  await assertWhole(bus, ns);
});

test("the outbox finishes it", async (t) => {
  const store = memoryStore();
  const [{ ns }, bus] = [await interrupted(t, { store }), await client(t, { store })];
  assert.deepEqual(await Promise.all(bus.recovered.map(({ written }) => written.then(saved))), [3]);
  await assertWhole(bus, ns);
  assert.deepEqual(await store.names(), []);
});

test("each entry of a long list names the one before", async (t) => {
  const [{ ns, written }, bus] = [await interrupted(t), await client(t)];
  const alone = await bus.submit(split(written.write!).at(-1)!, { timeoutMs: 1000 });
  assert.notEqual(alone.outcome, "saved");
  assert.equal((await bus.head(ns)).lastSeq, 1);
});
