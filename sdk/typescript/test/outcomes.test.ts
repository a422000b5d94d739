/** Every write that a call took has a true outcome, and a retry lands once. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ed25519 } from "@noble/curves/ed25519.js";
import { invite, Key, saved, type Written } from "keelway";
import { folderStore } from "keelway/node";
import { decode, encode } from "../src/format/codec.js";
import { Domain, hashing } from "../src/format/hash.js";
import { Action, type Request, Write } from "../src/format/types.js";
import { sign } from "../src/format/write.js";
import { behind, client, crowd, dev, home, numbers, owner, texts } from "./network.js";
import { Wire } from "./wire.js";

const NO_POINT = "02".padEnd(64, "0");
const fate = (written: Written) =>
  written.outcome === "saved" ? "saved" : `${written.outcome} ${written.reason}`;

test("what is printed as an ID is that ID", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  for (const id of ["order 17", undefined]) {
    const first = await bus.write(ns, "bid", { id });
    assert.equal(saved(await bus.write(ns, "bid", { id: first.id })), saved(first));
  }
  assert.deepEqual(await texts(bus.read(ns)), ["bid", "bid"]);
});

test("grants of any length, revocations and ordered writes can be named", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  const guests = crowd(16_385);
  for (let run = 0; run < 2; run++) {
    assert.equal(saved(await bus.grant(ns, guests, { id: "grant" })), 3);
    assert.equal(saved(await bus.revoke(ns, guests[0]!, { id: "revoke" })), 4);
    const writer = bus.writer(ns);
    assert.deepEqual(await Promise.all(numbers(2).map((id) => writer.write(id, { id }).then(saved))), [5, 6]);
  }
});

test("a writer that has failed stops its loop", async (t) => {
  const wire = await Wire.to(t, dev.urls[0]!);
  const bus = await client(t, { urls: wire.url });
  const writer = bus.writer(await bus.create(t.name), { timeoutMs: 300 });
  wire.isMute = true;
  const loop = async () => {
    for (const text of numbers(50_000)) {
      await writer.ready();
      void writer.write(text);
    }
  };
  await assert.rejects(loop(), { name: "WriteError", message: /^unknown/ });
  assert.equal((await writer.flush())?.outcome, "unknown");
});

test("a writer whose store fails says so", async (t) => {
  const store = {
    ...folderStore(join(home, "full")),
    set: () => Promise.reject(new Error("the disk is full")),
  };
  const bus = await client(t, { store });
  const writer = bus.writer(await (await client(t)).create(t.name));
  for (const text of numbers(3)) void writer.write(text);
  await assert.rejects(writer.flush(), /the disk is full/);
  await assert.rejects(writer.ready(), /the disk is full/);
});

test("a closed client takes no write, so a loop that retries ends", async (t) => {
  const { bus, ns } = await behind(t, {
    request: (request) => (request.kind === "write" ? (bus.close(), []) : [request]),
  });
  const written = await bus.write(ns, "bid");
  assert.equal(written.outcome, "unknown");
  await assert.rejects(bus.submit(written.write!), /closed/);
  await assert.rejects(bus.write(ns, "bid"), /closed/);
});

test("a write made offline is in the outbox, and its lifetime starts at the call", async (t) => {
  const ns = await (await client(t)).create(t.name);
  const wire = await Wire.to(t, dev.urls[0]!);
  const options = { urls: wire.url, store: folderStore(join(home, "offline")), discover: false };
  const offline = async (bus: { url: string | undefined }) => {
    wire.isDown = true;
    wire.cut();
    while (bus.url) await sleep(10);
  };

  const first = await client(t, options);
  await offline(first);
  const forgotten = await first.write(ns, "kept", { timeoutMs: 1000 });
  assert.equal(forgotten.outcome, "unknown");
  first.close();
  wire.isDown = false;
  const second = await client(t, options);
  assert.deepEqual(await Promise.all(second.recovered.map(({ written }) => written.then(saved))), [2]);

  await offline(second);
  const late = second.write(ns, "late", { lifetimeMs: 200 });
  await sleep(500);
  wire.isDown = false;
  assert.equal(fate(await late), "refused expired");
  assert.deepEqual(await texts(second.read(ns)), ["kept"]);
});

test("a write is not refused for its predecessor's sake once a copy of it has left", async (t) => {
  const [bus, guest] = [await client(t), await Key.generate()];
  const ns = await bus.create(t.name);
  saved(await bus.grant(ns, guest.public));
  // The gateway keeps the second write, and passes on the first once it has both.
  const held: Request[] = [];
  const request = (request: Request) =>
    request.kind !== "write" ? [request] : held.push(request) === 2 ? held.slice(0, 1) : [];
  const { bus: guests } = await behind(t, { request }, { key: guest });
  const writer = guests.writer(ns, { invitation: await invite(owner, ns, guest.public, { expires: 1 }) });
  const [first, second] = await Promise.all([writer.write("0"), writer.write("1")]);
  assert.deepEqual([first, second].map(fate), ["refused invitation_expired", "not_yet predecessor_missing"]);
  assert.deepEqual(await writer.write("2"), { outcome: "refused", reason: "predecessor_lost" });
});

test("a node is not believed that a write is invalid for a key that is no point", async (t) => {
  const { bus, ns, left } = await behind(t, {
    request(request, answer) {
      if (request.kind !== "write") return [request];
      answer({ kind: "declined", tag: request.tag, why: { kind: "invalid", why: { kind: "malformed" } } });
      return [];
    },
  });
  const id = { kind: "auto", deadline: bus.time() + 30_000, nonce: 1n } as const;
  const change = { kind: "grant" as const, role: "writer" as const, keys: [NO_POINT] };
  const { bytes } = await sign(
    { ns, id, order: { kind: "free" }, expectSeq: null, action: { kind: "change", change } },
    owner,
  );
  assert.equal(saved(await bus.submit(bytes)), 2);
  assert.match(left[0]!, /called a valid write invalid/);
});

test("what cannot be a public key is never sent, or quoted", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  let mixed: Buffer;
  do mixed = randomBytes(32);
  while (!ed25519.utils.isValidPublicKey(mixed) || ed25519.Point.fromBytes(mixed).isTorsionFree());
  const isRefused = ({ message }: Error) => /secret key/.test(message) && !/[0-9a-f]{8}/.test(message);
  await assert.rejects(bus.revoke(ns, mixed.toString("hex")), isRefused);
  await assert.rejects(bus.grant(ns, [...Array<string>(500).fill(owner.public), NO_POINT]), isRefused);
  assert.throws(
    () => bus.change(ns, { kind: "set_owners", owners: { threshold: 1, keys: [NO_POINT] } }),
    isRefused,
  );
  assert.equal((await bus.head(ns)).lastSeq, 1);
});

test("a revocation that is passed off as data is caught", async (t) => {
  const { bus, ns, left } = await behind(t, {
    reply(reply) {
      for (const entry of reply.kind === "policy" ? reply.page.entries : []) {
        const write = decode(Write, entry.write);
        if (write.action.kind !== "change") continue;
        const hash = hashing(Domain.Action).put(Action, write.action).digest();
        const action = { kind: "data", payload: { kind: "hash", hash }, invitation: null } as const;
        entry.write = encode(Write, { ...write, action });
      }
      return [reply];
    },
  });
  saved(await bus.revoke(ns, (await Key.generate()).public));
  assert.deepEqual(
    (await bus.policy(ns)).map(({ kind }) => kind),
    ["create", "revoke"],
  );
  assert.match(left[0]!, /something false/);
});

test("an ID, a name or a flag of another type is a bad argument", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  for (const id of [17, 17n, null, {}, "", "\ud800"] as string[]) {
    assert.throws(() => bus.write(ns, "bid", { id }), TypeError);
    assert.throws(() => bus.writer(ns).write("bid", { id }), TypeError);
    await assert.rejects(bus.grant(ns, owner.public, { id }), TypeError);
  }
  assert.throws(() => bus.namespace(17 as unknown as string), TypeError);
  await assert.rejects(
    bus.change(ns, { kind: "set_public", public: "false" as unknown as boolean }),
    TypeError,
  );
});

test("a time-out may be longer than a timer holds", async (t) => {
  const wire = await Wire.to(t, dev.urls[0]!, { roundTripMs: 20 });
  for (const timeoutMs of [Infinity, 30 * 86_400_000]) {
    assert.ok((await client(t, { urls: wire.url, timeoutMs })).url);
  }
});
