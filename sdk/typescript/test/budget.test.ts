import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Budget, Share } from "../src/budget.js";
import { Rate } from "../src/pace.js";
import { PolicyTurns } from "../src/policy-turns.js";

test("a reader asks for few pages before the link is measured, and for more with each answer", () => {
  const share = new Share(new Budget(new Rate()));
  const round = () => {
    const releases = [];
    while (share.mayAsk) releases.push(share.reserve(1 << 20));
    for (const release of releases) release();
    return releases.length;
  };
  assert.deepEqual(Array.from({ length: 5 }, round), [2, 4, 8, 16, 16]);
});

test("a worker's first pages are short, and stay so while its link is thin", () => {
  const down = new Rate();
  const share = new Share(new Budget(down), true);
  const round = () => [share.firstEntries, share.reserve(1)()][0];
  assert.deepEqual(Array.from({ length: 5 }, round), [32, 32, 32, 32, 256]);
  down.measure(300_000, 3000);
  assert.deepEqual([share.firstEntries, new Share(share.budget).firstEntries], [32, 256]);
  assert.deepEqual([share.pageBytes, new Share(share.budget).pageBytes], [75_000, 200_000]);
});

test("large policies are fetched few at a time, small ones soon all at once, and none waits for a dead one", async (t) => {
  t.mock.method(performance, "now", () => 0);
  const mostAtOnce = async (bytes: number) => {
    const turns = new PolicyTurns();
    let [open, most] = [0, 0];
    const fetch = async (heard: (bytes: number) => void) => {
      most = Math.max(most, ++open);
      await setImmediate();
      heard(bytes);
      open--;
    };
    await Promise.all(Array.from({ length: 200 }, () => turns.run(Infinity, fetch)));
    return most;
  };
  assert.equal(await mostAtOnce(2 << 20), 4);
  assert.ok((await mostAtOnce(500)) > 100);
  t.mock.restoreAll();
  const turns = new PolicyTurns();
  for (let dead = 0; dead < 4; dead++) void turns.run(Infinity, () => new Promise(() => {}));
  assert.equal(await turns.run(50, () => Promise.resolve("fetched")), "fetched");
});
