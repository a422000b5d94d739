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
