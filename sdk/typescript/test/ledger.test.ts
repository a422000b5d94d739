import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Ledger } from "../src/group/ledger.js";
import { parseRecord } from "../src/group/record.js";

type Case = { name: string; entries: { time: number; payload?: string; resume?: number }[]; state: unknown };
const file = new URL("../../../../vectors/groups.json", import.meta.url);

for (const { name, entries, state } of JSON.parse(readFileSync(file, "utf8")) as Case[]) {
  test(name, () => {
    const ledger = new Ledger();
    entries.forEach(({ time, payload = "", resume }, at) => {
      if (resume) ledger.resume(at + 1, resume);
      ledger.take(at + 1, time, parseRecord(Buffer.from(payload)));
    });
    const reached = {
      fences: Object.fromEntries(Array.from(ledger.workers, ([worker, { fence }]) => [worker, fence])),
      places: [...ledger.places.values()].sort(),
      older: Object.fromEntries(ledger.older),
      last_join: ledger.lastJoin,
      done_at: ledger.doneAt[1],
      doubted_era: ledger.doubted?.era ?? 0,
    };
    assert.deepEqual(reached, state);
  });
}
