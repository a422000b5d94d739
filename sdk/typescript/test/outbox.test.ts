/** A write stays in the outbox until it has an outcome other than `unknown`. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Client, saved } from "keelway";
import type { Request } from "../src/format/types.js";
import { memoryStore } from "./memory.js";
import { behind, client, numbers, owner, texts } from "./network.js";

const recovered = (bus: Client) => Promise.all(bus.recovered.map(({ written }) => written));

test("writes that are being signed at the close are stored before they are reported", async (t) => {
  const values = new Map<string, Uint8Array>();
  const ns = await (await client(t)).create(t.name);
  const bus = await client(t, { store: memoryStore(values) });
  const pending = numbers(20).map((text) => bus.write(ns, text));
  bus.close();
  for (const { outcome, id } of await Promise.all(pending)) assert.ok(outcome === "unknown" && id);
  const next = await client(t, { store: memoryStore(new Map(values)) });
  assert.equal((await recovered(next)).map(saved).length, 20);
});

test("a write that times out on its signer has its ID, and is stored once it is signed", async (t) => {
  const ns = await (await client(t)).create(t.name);
  let [release, stored] = [() => {}, () => {}];
  const [released, isStored] = [
    new Promise<void>((go) => (release = go)),
    new Promise<void>((go) => (stored = go)),
  ];
  const key = {
    public: owner.public,
    sign: (bytes: Uint8Array<ArrayBuffer>) => released.then(() => owner.sign(bytes)),
  };
  const bus = await client(t, { store: { ...memoryStore(), set: () => Promise.resolve(stored()) } });
  const { outcome, id } = await bus.write(ns, "bid", { key, timeoutMs: 50 });
  assert.ok(outcome === "unknown" && id);
  release();
  await isStored;
});

test("a write is in the outbox while it is signed again", async (t) => {
  const values = new Map<string, Uint8Array>();
  const held: number[] = [];
  const sign = async (bytes: Uint8Array<ArrayBuffer>) => {
    const signature = await owner.sign(bytes);
    held.push(values.size);
    return signature;
  };
  // The gateway sets the client's time back, so the first signature is for a deadline that is past.
  let isFirst = true;
  const { bus, ns } = await behind(
    t,
    {
      request(request: Request, answer) {
        if (request.kind !== "write" || !isFirst) return [request];
        isFirst = false;
        const why = { kind: "deadline_too_far", now: Date.now() - 120_000 } as const;
        answer({ kind: "declined", tag: request.tag, why: { kind: "not_yet", why } });
        return [];
      },
    },
    { store: memoryStore(values) },
  );
  assert.equal((await bus.write(ns, "turned away")).outcome, "not_yet");
  saved(await bus.write(ns, "bid", { key: { public: owner.public, sign } }));
  assert.deepEqual(held, [0, 1]);
  assert.deepEqual(await texts(bus.read(ns)), ["bid"]);
  assert.equal(values.size, 0);
});

test("a stored write that was cut short is reported, and holds up no other", async (t) => {
  const values = new Map<string, Uint8Array>();
  const { bus, ns } = await behind(
    t,
    { request: (request) => (request.kind === "write" ? [] : [request]) },
    { store: memoryStore(values) },
  );
  const pending = numbers(2).map((text) => bus.write(ns, text));
  bus.close();
  await Promise.all(pending);
  const [name, bytes] = [...values].sort(([a], [b]) => (a < b ? -1 : 1))[0]!;
  values.set(name, bytes.subarray(0, 50));
  const next = await client(t, { store: memoryStore(values) });
  assert.deepEqual(
    (await recovered(next)).map(({ outcome }) => outcome),
    ["unknown", "saved"],
  );
  assert.equal(next.recovered[0]!.ns, ns);
});

test("a write that names a number is stored before its node has named the era", async (t) => {
  let stored = () => {};
  const isStored = new Promise<void>((go) => (stored = go));
  const store = { ...memoryStore(), set: () => Promise.resolve(stored()) };
  const order: string[] = [];
  const request = (request: Request) =>
    request.kind === "query" && request.query.kind === "decree" ? [] : (order.push(request.kind), [request]);
  const { bus, ns, left } = await behind(t, { request }, { store });
  void bus.write(ns, "bid", { expectSeq: 2 });
  await isStored;
  assert.deepEqual([left, order.includes("write")], [[], false]);
});

test("a worker's records stay out of the outbox", async (t) => {
  const stored: string[] = [];
  const set = (_: string, value: Uint8Array) =>
    Promise.resolve(void stored.push(Buffer.from(value).toString()));
  const bus = await client(t, { store: { ...memoryStore(), set } });
  const ns = await bus.create("piped");
  for await (const { entries } of await bus.join("g", { ns })) assert.equal(entries.length, 1);
  assert.ok(stored.length > 0 && !stored.some((write) => write.includes('"op":')));
});

test("a stored write with any bit changed is unknown, and has no data", async (t) => {
  const [values, damaged] = [new Map<string, Uint8Array>(), new Map<string, Uint8Array>()];
  const ns = await (await client(t)).create(t.name);
  const bus = await client(t, { store: memoryStore(values) });
  const pending = [bus.write(ns, "bid"), bus.writeBatch(ns, ["debit", "credit"], { id: "payment" })];
  bus.close();
  await Promise.all(pending);
  assert.equal(values.size, 2);
  for (const [name, bytes] of values)
    for (const [at, byte] of bytes.entries())
      damaged.set(`${name}${at}`, bytes.with(at, byte ^ (1 << (at % 8))));
  const next = await client(t, { store: memoryStore(new Map(damaged)) });
  assert.equal(next.recovered.length, damaged.size);
  for (const { data, batch, written } of next.recovered)
    assert.deepEqual([data, batch, (await written).outcome], [undefined, undefined, "unknown"]);
});
