/** A node's word on the time is bounded, and is measured again. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { saved } from "keelway";
import { Clock } from "../src/clock.js";
import { decode } from "../src/format/codec.js";
import { Write } from "../src/format/types.js";
import { behind, client, gateway, texts } from "./network.js";

const HOUR_MS = 3_600_000;
const DAY_MS = 24 * HOUR_MS;
/** The nodes share this host's clock, which the tests that skew `Date.now` still read through this. */
const { now } = Date;
const minutesAhead = (time: number) => Math.round((time - now()) / 60_000) + 0;

test("no token or deadline is signed for a date that a node names", async (t) => {
  const [tokens, deadlines]: [number[], number[]] = [[], []];
  const { bus, ns } = await behind(t, {
    request(request, answer) {
      if (request.kind === "write") deadlines.push(decode(Write, request.write).id.deadline);
      if (request.kind !== "query" || !request.token || tokens.push(request.token.expires) > 3)
        return [request];
      answer({ kind: "declined", tag: request.tag, why: { kind: "token_time", now: now() + 500 * DAY_MS } });
      return [];
    },
    reply: (reply) => [reply.kind === "hello" ? { ...reply, time: reply.time + 500 * DAY_MS } : reply],
  });
  assert.equal((await bus.head(ns)).lastSeq, 1);
  saved(await bus.write(ns, "bid", { id: "order 1", lifetimeMs: 10_000 }));
  assert.ok(tokens.length === 4 && Math.max(...tokens.map(minutesAhead)) <= 10);
  assert.deepEqual([...deadlines, bus.time()].map(minutesAhead), [0, 0]);
});

test("a follow's token lasts a minute", async (t) => {
  const expiries: number[] = [];
  const { bus, ns } = await behind(t, {
    request(request) {
      if (request.kind === "query" && request.query.kind === "follow") expiries.push(request.token!.expires);
      return [request];
    },
  });
  (await bus.read(ns, { follow: true })).close();
  assert.ok(expiries.length > 0 && Math.max(...expiries.map(minutesAhead)) <= 1);
});

test("a committee that is unsure of the time gets an answer to its challenge, and then dates again", async (t) => {
  let challenge: number | undefined = 2 ** 53 - 2;
  const expiries: number[] = [];
  const { bus, ns, left } = await behind(t, {
    request(request, answer) {
      if (request.kind !== "query" || !request.token) return [request];
      const { tag, token } = request;
      expiries.push(token.expires);
      if (challenge === undefined) return [request];
      if (token.expires === challenge) {
        // The real committee is sure of the time, and says so.
        challenge = undefined;
        return [request];
      }
      const isDate = token.expires < 2 ** 52;
      const why = isDate
        ? ({ kind: "busy", retryMs: 251 } as const)
        : ({ kind: "token_time", now: challenge } as const);
      answer({ kind: "declined", tag, why });
      return [];
    },
  });
  assert.equal((await bus.head(ns)).lastSeq, 1);
  assert.deepEqual(expiries.slice(1, -1), [2 ** 52, 2 ** 53 - 2]);
  assert.ok(minutesAhead(expiries.at(-1)!) <= 10);
  assert.deepEqual(left, []);
});

test("where a committee is unsure of the time, the local clock decides", async (t) => {
  // To this client, the nodes are a day slow, and say that it may be 23 hours later.
  t.mock.method(Date, "now", () => now() + DAY_MS);
  const { bus } = await behind(t, {
    request(request, answer) {
      if (request.kind !== "query" || request.query.kind !== "read" || request.query.from < 2 ** 52)
        return [request];
      answer({ kind: "declined", tag: request.tag, why: { kind: "token_time", now: now() + 23 * HOUR_MS } });
      return [];
    },
  });
  assert.equal(minutesAhead(bus.time()), 23 * 60);
});

for (const skewMs of [DAY_MS, -DAY_MS]) {
  test(`a client that starts with its clock ${skewMs} ms off learns the time`, async (t) => {
    t.mock.method(Date, "now", () => now() + skewMs);
    const bus = await client(t);
    assert.equal(minutesAhead(bus.time()), 0);
    const ns = await bus.create(t.name);
    saved(await bus.write(ns, "bid"));
    assert.deepEqual(await texts(bus.read(ns)), ["bid"]);
  });
}

test("a node that is an hour behind does not set the time", async (t) => {
  const { bus } = await behind(t, {
    reply: (reply) => [reply.kind === "hello" ? { ...reply, time: reply.time - HOUR_MS } : reply],
  });
  assert.equal(minutesAhead(bus.time()), 0);
});

test("an answer that is read after a pause does not set the clock back", (t) => {
  let elapsed = 0;
  t.mock.method(performance, "now", () => elapsed);
  t.mock.method(Date, "now", () => DAY_MS + elapsed);
  const clock = new Clock("0".repeat(64));
  // The network is 2 s ahead of the local clock.
  clock.hear({ time: DAY_MS + 2000, askedAt: 0, heardAt: 0 });
  elapsed = 8000;
  clock.hear({ time: DAY_MS + 2100, askedAt: 0, heardAt: elapsed });
  assert.equal(clock.time(), DAY_MS + 10_000);
});

test("a write that is made before the machine sleeps is not signed again after it", async (t) => {
  // Until the write leaves, it is an hour ago for the local clock and the node alike.
  const ns = await (await client(t)).create(t.name);
  let agoMs = HOUR_MS;
  t.mock.method(Date, "now", () => now() - agoMs);
  const urls = await gateway(t, {
    request: (request) => (request.kind === "write" && (agoMs = 0), [request]),
    reply: (reply) => [reply.kind === "hello" ? { ...reply, time: reply.time - agoMs } : reply],
  });
  const written = await (await client(t, { urls, discover: false })).write(ns, "bid");
  assert.equal(written.outcome === "refused" && written.reason, "expired");
});

test("a write that is made before a slow clock is put right is signed again after it", async (t) => {
  let slowMs = 0;
  t.mock.method(Date, "now", () => now() - slowMs);
  const { bus, ns } = await behind(t, {
    request: (request) => (request.kind === "write" && (slowMs = 0), [request]),
  });
  slowMs = HOUR_MS;
  assert.equal(saved(await bus.write(ns, "bid")), 2);
});

test("a closing time in seconds is refused", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  const closing = await bus.change(ns, { kind: "close_at", time: Math.floor(now() / 1000) + 7200 });
  assert.throws(() => saved(closing), /refused: .*not seconds/);
  assert.equal(saved(await bus.write(ns, "bid")), 2);
});

test("a watch asks again at once if its question at the closing time fails", async (t) => {
  let [isDown, declined] = [false, 0];
  const { bus, ns } = await behind(t, {
    request(request, answer) {
      if (!isDown || request.kind !== "query" || request.query.kind !== "read") return [request];
      isDown = ++declined < 8;
      answer({
        kind: "declined",
        tag: request.tag,
        why: { kind: "not_yet", why: { kind: "frozen", era: 1 } },
      });
      return [];
    },
  });
  await bus.set(ns, { closeAt: bus.time() + 3_600_000 });
  const states = bus.closing(ns);
  await states.next();
  // By the local clock the hour is over, so only a wait that counts from the last head can take it.
  const now = Date.now;
  t.mock.method(Date, "now", () => now() + 3_600_000);
  isDown = true;
  assert.deepEqual([(await states.next()).value?.closed, (await states.next()).value?.closed], [null, false]);
  await states.return();
});
