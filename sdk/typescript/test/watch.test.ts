import assert from "node:assert/strict";
import { test } from "node:test";
import { Pace } from "../src/pace.js";
import { Owed, Watch } from "../src/watch.js";

test("a node that answered after it was suspected gets longer, though the round trip was not measured", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const watch = new Watch({ time: 0, askedAt: 0, heardAt: 0 }, new Pace(), () => {});
  const isSuspectedWithin = (roundTripMs: number) => {
    watch.ping();
    now += roundTripMs;
    const isSuspected = watch.silenceMs(now, new Owed()) > 0;
    watch.heardAt = now;
    watch.hello(0);
    return isSuspected;
  };
  assert.deepEqual([500, 2000, 2000, 2000, 4000].map(isSuspectedWithin), [false, true, false, false, true]);
});

test("replies excuse an unanswered ping only if they prove something or may fill the link", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const suspectedAt = ({ replyBytes = 10, writeBytes = 100, isProved = false }) => {
    now = 0;
    const [watch, owed] = [new Watch({ time: 0, askedAt: 0, heardAt: 0 }, new Pace(), () => {}), new Owed()];
    owed.write(now, writeBytes);
    watch.ping();
    while ((now += 500) <= 60_000) {
      watch.hear(replyBytes);
      if (isProved) watch.progressed(0);
      if (watch.silenceMs(now, owed) > 0 || watch.isStalling(now, owed, 1)) return now;
    }
    return Infinity;
  };
  assert.equal(suspectedAt({}), 3500);
  assert.equal(suspectedAt({ writeBytes: 1 << 20 }), 25_000);
  assert.equal(suspectedAt({ replyBytes: 24_000 }), Infinity);
  assert.equal(suspectedAt({ isProved: true }), Infinity);
});

test("entries that fill the link excuse an unanswered ping only if they are older than it", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const suspectedAt = (stamp: () => number) => {
    now = 0;
    const watch = new Watch({ time: 1e12, askedAt: 0, heardAt: 0 }, new Pace(), () => {});
    const owed = new Owed();
    owed.write(now, 100);
    watch.ping();
    while ((now += 500) <= 60_000) {
      watch.hear(50_000);
      watch.stamped(1e12 + stamp());
      if (watch.isStalling(now, owed, 1)) return now;
    }
    return Infinity;
  };
  assert.deepEqual([() => now, () => now - 60_000].map(suspectedAt), [3500, Infinity]);
});

test("a near node that falls silent is suspected sooner if it has never paused", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const suspectedAt = ({ answers = 20, roundTripMs = 1, writeBytes = 100, hasPaused = false }) => {
    now = 0;
    const [pace, owed] = [new Pace(), new Owed()];
    const watch = new Watch({ time: 0, askedAt: 0, heardAt: 0 }, pace, () => {});
    pace.roundTrip(roundTripMs);
    for (let count = 0; count < answers; count++) watch.progressed(0);
    if (hasPaused) watch.ping();
    watch.hello(0);
    owed.write(now, writeBytes);
    while (watch.silenceMs(++now, owed) <= 0) watch.tick(now, owed, 0);
    return now;
  };
  const cases = [{}, { answers: 3 }, { roundTripMs: 80 }, { writeBytes: 1 << 20 }, { hasPaused: true }];
  assert.deepEqual(cases.map(suspectedAt), [352, 1252, 1252, 1252, 1252]);
});
