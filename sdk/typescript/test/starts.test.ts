import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { type AppBatch, Key, type ReadError, saved } from "keelway";
import { cli, client, gateway, numbers, texts } from "./network.js";

/** A client whose first look at entry 1 of `ns` is answered only once `then` has run. */
async function racing(t: TestContext, ns: string, then: () => void) {
  let hasRun = false;
  const url = await gateway(t, {
    reply(reply) {
      if (!hasRun && reply.kind === "page" && reply.page.head.item.ns === ns && reply.page.runs.length > 0) {
        hasRun = true;
        then();
      }
      return [reply];
    },
  });
  return client(t, { urls: [url], discover: false });
}

async function bidsOf(batches: AsyncIterable<AppBatch>): Promise<string[]> {
  const bids = [];
  for await (const { entries } of batches)
    for (const { kind, text } of entries) if (kind === "data") bids.push(text);
  return bids;
}

test("the earliest start moves with the floor, unless a cursor has named it", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  for (const text of numbers(3)) saved(await bus.write(ns, text));
  const [moving, named] = [
    await bus.read(ns, { from: "earliest" }),
    await bus.read(ns, { from: "earliest" }),
  ];
  named.cursor();
  saved(await bus.change(ns, { kind: "trim", floor: 4 }));
  assert.deepEqual(await texts(moving), ["2"]);
  await assert.rejects(texts(named), { code: "trimmed", floor: 4 });
});

test("the earliest start passes over no entry that came after the call", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  const reader = await bus.read(ns, { from: "earliest", follow: true });
  for (const text of numbers(3)) saved(await bus.write(ns, text));
  saved(await bus.change(ns, { kind: "trim", floor: 4 }));
  const got = await texts(reader, 1).catch(({ code }: ReadError) => code);
  assert.equal(got, "trimmed");
});

test("a worker that starts while its catalog is trimmed tells of the lost listings", async (t) => {
  const bus = await client(t);
  const app = await bus.create(t.name);
  await bus.app(app).create(`${t.name} 1`);
  await bidsOf(await bus.join("books", { app }));
  for (const name of ["lost", "kept"]) saved(await bus.write(await bus.app(app).create(name), name));
  const floor = String((await bus.head(app)).lastSeq);
  const far = await racing(t, app, () => cli("ns", "trim", app, "--below", floor));
  const errors: string[] = [];
  const onError = ({ code, ns }: ReadError) => void errors.push(`${code} ${ns}`);
  assert.deepEqual(await bidsOf(await far.join("books", { app, onError })), ["kept"]);
  assert.deepEqual(errors, [`trimmed ${app}`]);
});

test("a worker that starts while its group's log is trimmed takes no part of that for the whole", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  saved(await bus.write(ns, "bid"));
  const first = await bus.join("books", { ns });
  assert.deepEqual(await bidsOf(first), ["bid"]);
  const floor = String((await bus.head(first.group)).lastSeq);
  const far = await racing(t, first.group, () => cli("ns", "trim", first.group, "--below", floor));
  await assert.rejects(far.lag("books", { ns }), /its places are lost/);
});

test("a ban that begins while its catalog is trimmed fails", async (t) => {
  const bus = await client(t);
  const app = await bus.create(t.name);
  await bus.app(app).create(`${t.name} 1`);
  const far = await racing(t, app, () => cli("ns", "trim", app, "--below", "3"));
  await assert.rejects(far.app(app).revoke((await Key.generate()).public), { code: "trimmed" });
});

test("a reader of an app that is closed in `onError` has no place past what it gave", async (t) => {
  const bus = await client(t);
  const app = await bus.create(t.name);
  const [lot, other] = [await bus.app(app).create(`${t.name} 1`), await bus.app(app).create(`${t.name} 2`)];
  const writer = bus.writer(other);
  for (let n = 0; n < 3000; n++) {
    await writer.ready();
    void writer.write("b".repeat(10_000));
  }
  saved((await writer.flush())!);
  const reader = await bus.readApp(app, { follow: true, onError: () => reader.close() });
  const [given, placed] = [[] as string[], [] as string[]];
  for await (const { entries } of reader) {
    for (const { ns, kind, text } of entries) if (ns === lot && kind === "data") given.push(text);
    if (entries.some(({ ns }) => ns === other)) saved(await bus.change(other, { kind: "trim", floor: 3000 }));
    placed.push(`bid ${placed.length}`);
    // This follow gets the bid with the reader's, so the next batch has it.
    const beside = await bus.read(lot, { from: "next", follow: true });
    saved(await bus.write(lot, placed.at(-1)!));
    await texts(beside, 1);
  }
  const rest = await bidsOf(await bus.readApp(app, { resume: reader.cursor(), onError() {} }));
  assert.deepEqual([...given, ...rest], placed);
});
