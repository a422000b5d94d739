/** Where reads start and end, and what they hold. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { saved } from "keelway";
import type { Reply } from "../src/format/types.js";
import { memoryStore } from "./memory.js";
import { behind, client, gateway, numbers, texts } from "./network.js";
import { Wire } from "./wire.js";

test("a cursor past the end of the log is an error", async (t) => {
  const bus = await client(t);
  const [ns, absent] = [await bus.create(t.name), bus.namespace("absent")];
  const resume = [ns, absent].map((id) => `${id}:102:${"ab".repeat(32)}`).join("\n");
  for (const options of [{}, { follow: true }, { follow: true, wait: true }]) {
    for (const id of [ns, absent])
      await assert.rejects(bus.read(id, { resume, ...options }), { code: "diverged", at: 102 });
  }
  assert.deepEqual(await texts(bus.read(ns, { from: 103 })), []);
});

test("a follow of a namespace that does not exist says so", async (t) => {
  await assert.rejects((await client(t)).read("absent", { follow: true, timeoutMs: 5000 }), {
    code: "no_namespace",
  });
});

for (const from of ["next", "last"] as const) {
  test(`a follow from ${from} that waits for its namespace misses none`, async (t) => {
    let [isHeld, wasTold] = [false, () => {}];
    const [direct, told] = [await client(t), new Promise<void>((resolve) => (wasTold = resolve))];
    const url = await gateway(t, {
      request(request, answer) {
        if (!isHeld || request.kind !== "query") return [request];
        answer({ kind: "declined", tag: request.tag, why: { kind: "busy", retryMs: 10 } });
        return [];
      },
      reply(reply) {
        if (reply.kind === "declined" && reply.why.kind === "not_yet") {
          isHeld = true;
          wasTold();
        }
        return [reply];
      },
    });
    const bus = await client(t, { urls: url, discover: false });
    const reading = bus.read(t.name, { from, follow: true, wait: true });
    await told;
    await direct.create(t.name);
    saved(await direct.write(t.name, "first"));
    saved(await direct.write(t.name, "second"));
    isHeld = false;
    const reader = await reading;
    saved(await direct.write(t.name, "third"));
    assert.deepEqual(await texts(reader, 1), ["first"]);
  });
}

test("a follow ends when the log comes back shorter", async (t) => {
  let first: Reply | undefined;
  // Every follow is answered with the first head, as it would be by a network restored from a backup.
  const url = await gateway(t, { reply: (reply) => [reply.kind === "page" ? (first ??= reply) : reply] });
  const wire = await Wire.to(t, url);
  const [bus, direct] = [await client(t, { urls: wire.url, discover: false }), await client(t)];
  const ns = await direct.create(t.name);
  const entries = (await bus.read(ns, { from: "next", follow: true }))[Symbol.asyncIterator]();
  const next = entries.next();
  saved(await direct.write(ns, "lost"));
  assert.equal((await next).value?.text, "lost");
  wire.cut();
  await assert.rejects(entries.next(), { code: "diverged", at: 2 });
});

test("every start works on an empty and a trimmed namespace", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  const seqs = async (from: number | "earliest" | "last" | "next") => {
    const all = [];
    for await (const { seq } of await bus.read(ns, { from })) all.push(seq);
    return all;
  };
  assert.deepEqual([await seqs("earliest"), await seqs("last"), await seqs("next")], [[1], [1], []]);
  for (const text of numbers(4)) saved(await bus.write(ns, text));
  saved(await bus.change(ns, { kind: "trim", floor: 4 }));
  await assert.rejects(seqs(1), { code: "trimmed", floor: 4 });
  assert.deepEqual([await seqs("earliest"), await seqs("last"), await seqs("next")], [[4, 5, 6], [6], []]);
  assert.deepEqual(await texts(bus.read(ns, { from: "earliest", follow: true }), 2), ["2", "3"]);
});

test("a log whose entries age out steadily can be read from its earliest", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  saved(await bus.change(ns, { kind: "set_retention", maxAgeMs: 1000, maxBytes: null }));
  let first = 1;
  const write = async () => {
    while (first < 50) saved(await bus.write(ns, "brief"));
  };
  const read = async () => {
    while (first < 50) {
      for await (const { seq } of await bus.read(ns, { from: "earliest", follow: true })) {
        first = seq;
        break;
      }
    }
  };
  await Promise.all([write(), read()]);
});

test("a client's readers share one budget, and stalled ones do not stop another", async (t) => {
  let fetchedBytes = 0;
  const { bus, ns } = await behind(t, {
    reply(reply) {
      if (reply.kind === "page") for (const { writes } of reply.page.runs) fetchedBytes += writes.length;
      return [reply];
    },
  });
  const [writer, payload] = [(await client(t)).writer(ns), new Uint8Array(1 << 18)];
  for (let n = 0; n < 24; n++) void writer.write(payload.fill(n));
  saved((await writer.flush())!);

  const STALLED = 40;
  for (let n = 0; n < STALLED; n++) await (await bus.read(ns))[Symbol.asyncIterator]().next();
  for (let before = -1; before < fetchedBytes; await sleep(500)) before = fetchedBytes;
  // Past the budget of 64 MiB, a reader has only the page in its hands and the next.
  assert.ok(fetchedBytes >> 20 < 64 + 2 * STALLED, `${fetchedBytes >> 20} MiB were fetched`);
  assert.equal((await texts(bus.read(ns))).length, 24);
});

test("a reader of many backlogs asks for few pages at once, and gets them all", async (t) => {
  const asked = new Set<number>();
  let mostAsked = 0;
  const { bus } = await behind(t, {
    request(request) {
      if (request.kind === "query" && request.query.kind === "read" && request.query.limit > 0)
        asked.add(request.tag);
      mostAsked = Math.max(mostAsked, asked.size);
      return [request];
    },
    reply: (reply) => ("tag" in reply && asked.delete(reply.tag), [reply]),
  });
  const rooms = await Promise.all(numbers(60).map((n) => bus.create(`backlog ${n}`)));
  await Promise.all(
    rooms.flatMap((room) => numbers(10).map((n) => bus.write(room, `${room} ${n}`).then(saved))),
  );
  assert.equal(new Set(await texts(bus.read(rooms))).size, 600);
  assert.ok(mostAsked <= 17, `${mostAsked} pages were asked for at once`);
});

test("a cursor that is saved from a shorter list keeps the other namespaces' places", async (t) => {
  const bus = await client(t, { store: memoryStore() });
  const lots = [await bus.create(`${t.name} 1`), await bus.create(`${t.name} 2`)];
  const book = async (list: string[]) => {
    const reader = await bus.read(list, { savedAs: "ledger" });
    const booked = await texts(reader);
    await reader.save();
    return booked;
  };
  for (const lot of lots) await bus.write(lot, "first");
  assert.deepEqual(await book(lots), ["first", "first"]);
  for (const lot of lots) await bus.write(lot, "second");
  assert.deepEqual(await book(lots.slice(1)), ["second"]);
  assert.deepEqual(await book(lots), ["second"]);
});

test("a start that moves past a trim gives no empty batch", async (t) => {
  const bus = await client(t);
  const [app, ns] = [await bus.create(t.name), await bus.create(`${t.name} lot`)];
  saved(await bus.write(app, JSON.stringify({ ns })));
  const floor = saved(await bus.write(ns, "kept"));
  const consumers = [await bus.readApp(app), await bus.join("g", { app })];
  saved(await bus.change(ns, { kind: "trim", floor }));
  for (const consumer of consumers) {
    const sizes = [];
    for await (const { entries } of consumer) sizes.push(entries.length);
    assert.ok(sizes.length > 0 && !sizes.includes(0), String(sizes));
  }
});

test("`resume` holds for a namespace that the saved cursor lacks", async (t) => {
  const bus = await client(t, { store: memoryStore() });
  const [old, taken] = await Promise.all(["a", "b"].map((name) => bus.create(`${t.name} ${name}`)));
  await (await bus.read(old!, { savedAs: "ledger" })).save();
  const resume = `${taken}:${saved(await bus.write(taken!, "booked"))}`;
  saved(await bus.write(taken!, "owed"));
  for (const from of [undefined, "next"] as const)
    assert.deepEqual(await texts(bus.read([old!, taken!], { savedAs: "ledger", resume, from })), ["owed"]);
});

test("readers that save under one name at once keep each other's places", async (t) => {
  const store = memoryStore();
  const bus = await client(t, { store });
  const lots = await Promise.all(["a", "b"].map((name) => bus.create(`${t.name} ${name}`)));
  const readers = await Promise.all(lots.map((lot) => bus.read(lot, { savedAs: "ledger" })));
  await Promise.all(readers.map((reader) => reader.save()));
  const kept = new TextDecoder().decode(await store.get("cursor-ledger")).split("\n");
  assert.deepEqual(kept.sort(), readers.map((reader) => reader.cursor()).sort());
});

test("a reader adds and drops namespaces, and outlasts the loss of one", async (t) => {
  const bus = await client(t);
  const [lost, left, kept] = (await Promise.all([1, 2, 3].map((n) => bus.create(`${t.name} ${n}`)))) as [
    string,
    string,
    string,
  ];
  const errors: string[] = [];
  const reader = await bus.read([lost, "absent"], {
    follow: true,
    from: "next",
    onError: ({ code }) => errors.push(code),
  });
  const entries = reader[Symbol.asyncIterator]();
  const next = async () => (await entries.next()).value?.text;

  let waiting = next();
  saved(await bus.change(lost, { kind: "delete" }));
  await reader.add(left);
  saved(await bus.write(left, "one"));
  // The deletion is an entry, if the reader gets that before its end.
  while ((await waiting) !== "one") waiting = next();
  await assert.rejects(reader.add(left), TypeError);
  await assert.rejects(reader.add("absent"), { code: "no_namespace" });

  saved(await bus.write(left, "unwanted"));
  saved(await bus.write(kept, "earlier"));
  reader.drop(left);
  waiting = next();
  await reader.add(kept, { from: "last-data" });
  while ((await waiting) === "") waiting = next();
  assert.equal(await waiting, "earlier");
  assert.deepEqual(
    [left, kept].map((ns) => reader.cursor().includes(ns)),
    [false, true],
  );
  waiting = next();
  while (errors.length < 2) await sleep(10);
  assert.deepEqual(errors, ["no_namespace", "deleted"]);
  reader.close();
  assert.ok(!(await waiting));
});

test("a drop calls off an add that is under way, and a later add does not go back to the old place", async (t) => {
  const bus = await client(t);
  const [room, other] = [await bus.create("come and go"), await bus.create("come and stay")];
  const before = await bus.read(room, { from: "next" });
  const reader = await bus.read(other, { follow: true, from: "next", resume: before.cursor() });
  before.close();
  const entries = reader[Symbol.asyncIterator]();
  const next = async () => (await entries.next()).value?.text;

  for (const pauseMs of [undefined, 0, 1, 2]) {
    const adding = reader.add(room);
    if (pauseMs !== undefined) await sleep(pauseMs);
    reader.drop(room);
    await adding;
    saved(await bus.write(room, "unwanted"));
    saved(await bus.write(other, "wanted"));
    assert.equal(await next(), "wanted");
    assert.ok(!reader.cursor().includes(room));
  }
  const first = reader.add(room);
  reader.drop(room);
  await Promise.all([first, reader.add(room)]);
  saved(await bus.write(room, "new"));
  assert.equal(await next(), "new");
  reader.close();
});

test("a long policy is proved without keeping its spent trims", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  for (const floor of [2, 3, 4]) {
    const trims = Array.from({ length: 400 }, () => bus.change(ns, { kind: "trim", floor }));
    (await Promise.all(trims)).forEach((written) => saved(written));
  }
  saved(await bus.change(ns, { kind: "set", settings: [{ kind: "extendMs", value: 1000 }] }));
  for (const floor of [5, 6]) saved(await bus.change(ns, { kind: "trim", floor }));
  const brief = await (bus as unknown as Internal).wholePolicy(ns, {});
  assert.deepEqual(
    brief.entries.slice(1023).map(({ seq }) => seq),
    [1024, 1201, 1202, 1203, 1204],
  );
  assert.equal((await bus.policy(ns)).length, 1204);
});

interface Internal {
  wholePolicy(ns: string, options: object): Promise<{ entries: { seq: number }[] }>;
}
