import assert from "node:assert/strict";
import { test } from "node:test";
import { Brakes } from "../src/brakes.js";

interface Write {
  ns: string;
  tag: number;
}

test("a full node is kept full, is sent each write about once, and holds up no other namespace", (t) => {
  let [now, requests, saved] = [0, 0, 0];
  t.mock.method(performance, "now", () => now);
  const [queue, refused]: [Write[], Write[]] = [[], []];
  const send = (write: Write) => {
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
    for (const write of Array.from({ length: now < 1000 ? 50 : 0 }, () => ({ ns: "hot", tag: 0 })))
      if (!brakes.holds(write, false)) send(write);
    assert(!brakes.holds({ ns: "quiet", tag: 0 }, false));
    brakes.release();
  }
  assert(requests < 6500, `${requests} requests`);
  assert.equal(now, 5010);
});

test("a newcomer is tried ahead of a backlog that brakes its whole committee", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const sent: string[] = [];
  const brakes = new Brakes<Write>(
    () => "committee",
    ({ ns }) => sent.push(ns) > 0,
  );
  const dead = Array.from({ length: 200 }, (_, tag) => ({ ns: `dead ${tag}`, tag }));
  for (const write of dead) brakes.refused(write);
  for (const write of [{ ns: "older", tag: 200 }, { ns: "newer", tag: 201 }, ...dead])
    assert(brakes.holds(write, true));
  for (const [at, expected] of [
    [0, ["newer"]],
    [99, []],
    [100, ["older"]],
  ] as const) {
    now = at;
    brakes.awaits(dead[0]!);
    brakes.release();
    assert.deepEqual(sent.splice(0), expected);
  }
});

test("a backlog leaves soon after the last refusal, however late the answers are", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const sentUnanswered = (fullUntil: number) => {
    const writes = Array.from({ length: 5000 }, (_, tag) => ({ ns: "hot", tag }));
    let sent = 0;
    const brakes = new Brakes<Write>(
      () => "committee",
      () => ++sent > 0,
    );
    now = 0;
    brakes.refused(writes[0]!);
    for (const write of writes) brakes.holds(write, false);
    for (; now < 2000; now += 50) {
      const before = sent;
      brakes.awaits(writes[0]!);
      brakes.release();
      if (sent > before && now < fullUntil) brakes.refused(writes[0]!);
    }
    return sent;
  };
  assert.deepEqual([500, Infinity].map(sentUnanswered), [5000, 14]);
});
