/** A lifetime runs on through a sleep, whatever the clocks showed before it. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Status } from "keelway";
import { Clock } from "../src/clock.js";
import { client, gateway } from "./network.js";
import { Wire } from "./wire.js";

const HOUR_MS = 3_600_000;
const DAY_MS = 24 * HOUR_MS;
const { now } = Date;

test("a time that was once too fast hides no later sleep", (t) => {
  let [elapsed, wallAheadMs] = [0, 0];
  t.mock.method(performance, "now", () => elapsed);
  t.mock.method(Date, "now", () => DAY_MS + elapsed + wallAheadMs);
  const ns = "0".repeat(64);
  const hear = (clock: Clock, aheadMs: number) =>
    clock.hear({ time: DAY_MS + elapsed + aheadMs, askedAt: elapsed, heardAt: elapsed });
  const cures: [string, number, number, (clock: Clock) => void][] = [
    ["only the gateway is fast", 0, 4000, () => {}],
    ["both are put right", HOUR_MS, HOUR_MS, (clock) => ((wallAheadMs = 0), hear(clock, 0))],
    ["the committee certifies less", HOUR_MS, HOUR_MS, (clock) => clock.certify("", DAY_MS + elapsed)],
    ["the leader names less", HOUR_MS, HOUR_MS, (clock) => clock.say("", DAY_MS + elapsed)],
  ];
  const ages = cures.map(([name, localMs, gatewayMs, cure]) => {
    wallAheadMs = localMs;
    const clock = new Clock(ns);
    hear(clock, gatewayMs);
    cure(clock);
    elapsed += 1000;
    const call = clock.moment(ns);
    wallAheadMs += 45_000;
    clock.certify("", DAY_MS + elapsed + 45_000);
    return [name, clock.ageMs(call, ns)];
  });
  assert.deepEqual(
    ages,
    cures.map(([name]) => [name, 45_000]),
  );
});

test("a bid is not signed again after a sleep, though the machine and its gateway were once fast", async (t) => {
  const ns = await (await client(t)).create(t.name);
  // Both start an hour fast, are put right, and sleep for a minute. The committee's clock cannot be moved, so
  // everything before the sleep is a minute earlier.
  let aheadMs = HOUR_MS;
  t.mock.method(Date, "now", () => now() + aheadMs);
  const urls = await gateway(t, {
    request: (request) => (request.kind === "write" && (aheadMs = 0), [request]),
    reply: (reply) => [reply.kind === "hello" ? { ...reply, time: reply.time + aheadMs } : reply],
  });
  const wire = await Wire.to(t, urls);
  let [connections, reconnected] = [0, () => {}];
  const onStatus = ({ connected }: Status) => void (connected && ++connections > 1 && reconnected());
  const bus = await client(t, { urls: wire.url, discover: false, onStatus });
  aheadMs = -60_000;
  await new Promise<void>((resolve) => ((reconnected = resolve), wire.cut()));
  const written = await bus.write(ns, "bid");
  assert.equal(written.outcome === "refused" && written.reason, "expired");
});

test("a write to a name is timed by the committee of the ID that it stands for", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  const moment = t.mock.method(Clock.prototype, "moment");
  await bus.write(t.name, "bid");
  assert.deepEqual(
    moment.mock.calls.map((call) => call.arguments),
    [[ns]],
  );
});
