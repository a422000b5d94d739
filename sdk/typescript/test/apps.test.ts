/** Readers of whole apps, and the ledgers of groups. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { saved } from "keelway";
import { Ledger } from "../src/group/ledger.js";
import { client } from "./network.js";

test(
  "an app's start at the end is a place, which a batch gives before any entry",
  { timeout: 120_000 },
  async (t) => {
    const bus = await client(t);
    const app = bus.app(await bus.create(t.name));
    const quiet = await app.create("quiet lot");
    const [reader, cursors] = [
      await bus.readApp(app.catalog, { from: "next", follow: true }),
      new Map<string, string>(),
    ];
    for await (const batch of reader) {
      for (const [ns, cursor] of batch.cursors) cursors.set(ns, cursor);
      if (cursors.has(quiet)) break;
    }
    saved(await bus.write(quiet, "written between the runs"));
    const [resume, texts] = [[...cursors.values()].join("\n"), [] as string[]];
    for await (const { entries } of await bus.readApp(app.catalog, { from: "next", resume }))
      texts.push(...entries.map(({ text }) => text));
    assert.deepEqual(texts, ["written between the runs"]);
  },
);

test("an app's latest prices include those of later lots", async (t) => {
  const bus = await client(t);
  const app = bus.app(await bus.create(t.name));
  const early = await app.create("early lot");
  for (const price of ["1", "2"]) saved(await bus.write(early, price));
  const seen = [];
  for await (const { entries } of await bus.readApp(app.catalog, { latestMs: 10 })) {
    if (seen.push(...entries.map(({ text, skipped }) => [text, skipped])) === 2) break;
    if (entries.length > 0) saved(await bus.write(await app.create("late lot"), "3"));
  }
  assert.deepEqual(seen, [
    ["2", 0],
    ["3", 1],
  ]);
});

test("a worker does not call done the shares that it owes a newcomer", () => {
  const [ledger, all] = [new Ledger(), [...Array(64).keys()]];
  ledger.take(1, 0, { op: "claim", worker: "a", lease_ms: 1000, shares: all });
  ledger.take(2, 0, { op: "claim", worker: "b", lease_ms: 1000, shares: [] });
  ledger.take(3, 0, { op: "save", worker: "a", fence: 1, places: [], done: true });
  assert.equal(ledger.doneAt.filter((at) => at === 3).length, 32);
});
