import assert from "node:assert/strict";
import { test } from "node:test";
import { Brakes } from "../src/brakes.js";

test("a full node is kept full, is sent each write about once, and holds up no other namespace", (t) => {
  let [now, requests, saved] = [0, 0, 0];
  t.mock.method(performance, "now", () => now);
  const [queue, refused]: [{ ns: string }[], { ns: string }[]] = [[], []];
  const send = (write: { ns: string }) => {
    requests++;
    (queue.length < 100 ? queue : refused).push(write);
    return true;
  };
  const brakes = new Brakes(() => "committee", send);
  // The node saves 10 writes in each step, and is offered 50 in each of the first 100.
  for (; saved < 5000; now += 10) {
    for (const write of refused.splice(0)) {
      brakes.refused(write);
      assert(brakes.holds(write, true));
    }
    for (const write of queue.splice(0, 10)) {
      saved++;
      brakes.closed(write);
    }
    for (const write of Array.from({ length: now < 1000 ? 50 : 0 }, () => ({ ns: "hot" })))
      if (!brakes.holds(write, false)) send(write);
    assert(!brakes.holds({ ns: "quiet" }, false));
    brakes.release();
  }
  assert(requests < 6500, `${requests} requests`);
  assert.equal(now, 5010);
});
