import assert from "node:assert/strict";
import { test } from "node:test";
import { Budget, Share } from "../src/budget.js";
import { Rate } from "../src/pace.js";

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
});
