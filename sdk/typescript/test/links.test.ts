/** Slow links, balancers and changes of nodes. These tests mostly wait, so they run together. */

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Options, saved, type Status } from "keelway";
import type { Reply } from "../src/format/types.js";
import { client, dev, gateway, numbers, texts } from "./network.js";
import { Wire } from "./wire.js";

const direct = (t: TestContext) => client(t, { urls: dev.urls[1]! });

/** A client on a link that the test controls. */
async function over(t: TestContext, settings: Partial<Wire>, options: Partial<Options> = {}) {
  const [ns, wire] = [await (await direct(t)).create(t.name), await Wire.to(t, dev.urls[0]!, settings)];
  const left: string[] = [];
  const onStatus = (status: Status) => void (status.connected || left.push(status.why));
  return { ns, wire, left, bus: await client(t, { urls: wire.url, discover: false, onStatus, ...options }) };
}

async function fill(t: TestContext, ns: string, payloads: string[]): Promise<void> {
  const writer = (await direct(t)).writer(ns);
  await Promise.all(payloads.map((text) => writer.write(text).then(saved)));
}

void describe("links", { concurrency: true }, () => {
  test("at 2 Mbit/s, no write outlives its lifetime in the writer's window", async (t) => {
    const { bus, ns, left } = await over(t, { upBytesPerS: 250_000 });
    const writer = bus.writer(ns, { lifetimeMs: 10_000, timeoutMs: 10_000 });
    for (const text of numbers(3000)) {
      await writer.ready();
      void writer.write(text.padEnd(1000));
    }
    assert.equal(saved((await writer.flush())!), 3001);
    assert.deepEqual(left, []);
  });

  test("at 2 Mbit/s, one write of 1 MiB is sent once", async (t) => {
    const { bus, ns, left } = await over(t, { upBytesPerS: 250_000 });
    assert.equal(saved(await bus.write(ns, new Uint8Array(1 << 20))), 2);
    assert.deepEqual(left, []);
  });

  for (const count of [1, 1000]) {
    test(`at 512 kbit/s, a backlog of 1 MB in ${count} entries arrives on one connection`, async (t) => {
      const { bus, ns, left } = await over(t, { downBytesPerS: 64_000 });
      const payloads = numbers(count).map((text) => text.padEnd(1_000_000 / count));
      await fill(t, ns, payloads);
      assert.deepEqual(await texts(bus.read(ns)), payloads);
      assert.deepEqual(left, []);
    });
  }

  test("at 512 kbit/s, a follow gets all of a burst of 1 MB", async (t) => {
    const { bus, ns } = await over(t, { downBytesPerS: 64_000 });
    const following = texts(await bus.read(ns, { follow: true }), 1000);
    const payloads = numbers(1000).map((text) => text.padEnd(1000));
    await fill(t, ns, payloads);
    assert.deepEqual(await following, payloads);
  });

  test("an idle client hears of other nodes, and uses them when its own are gone", async (t) => {
    let hasHeard = false;
    const wire = await Wire.to(
      t,
      await gateway(t, { reply: (reply) => ((hasHeard ||= reply.kind === "located"), [reply]) }),
    );
    const ns = await (await direct(t)).create(t.name);
    const bus = await client(t, { urls: wire.url });
    wire.cut();
    for (let look = 0; look < 200 && !hasHeard; look++) await sleep(100);
    await bus.head(ns);
    wire.isDown = true;
    wire.cut();
    saved(await bus.write(ns, "bid"));
    assert.ok(dev.urls.includes(bus.url!));
  });

  test("with timers as slow as a hidden tab's, a frozen node is still left", async (t) => {
    const wire = await Wire.to(t, dev.urls[0]!);
    const ns = await (await direct(t)).create(t.name);
    const every = setInterval;
    const throttled = t.mock.method(globalThis, "setInterval", (tick: () => void) => every(tick, 3000));
    const connecting = client(t, { urls: [wire.url, dev.urls[1]!], timeoutMs: 18_000 });
    // `connect` makes its timer once it has looked for an outbox, which takes no more than this.
    for (let turn = 0; throttled.mock.callCount() === 0 && turn < 100; turn++) await Promise.resolve();
    throttled.mock.restore();
    assert.equal(throttled.mock.callCount(), 1);
    const bus = await connecting;
    wire.isMute = true;
    saved(await bus.write(ns, "bid"));
  });
});

// It runs alone, because its relay is in this program: the others' work would make the round trip many times as long.
test("a round trip that grows to 2 s costs no connection", async (t) => {
  const { bus, ns, wire, left } = await over(t, {});
  saved(await bus.write(ns, "warm"));
  wire.roundTripMs = 2000;
  for (const text of numbers(3)) saved(await bus.write(ns, text));
  assert.deepEqual(left, []);
  assert.ok(wire.dials <= 2, `it dialled ${wire.dials} times`);
});

// It runs alone for the same reason.
test("the time that a large write takes to cross is not held against the node", async (t) => {
  let pingsBehind = -Infinity;
  const late: Reply[] = [];
  const url = await gateway(t, {
    request(request, answer) {
      if (request.kind === "write") pingsBehind = 0;
      if (request.kind === "ping" && ++pingsBehind === 3) late.splice(0).forEach(answer);
      return [request];
    },
    // The receipt comes about half a second after the write has crossed.
    reply: (reply) => (reply.kind === "verdicts" && pingsBehind < 3 ? (late.push(reply), []) : [reply]),
  });
  const [ns, wire] = [
    await (await direct(t)).create(t.name),
    await Wire.to(t, url, { upBytesPerS: 400_000 }),
  ];
  const left: string[] = [];
  const onStatus = (status: Status) => void (status.connected || left.push(status.why));
  const bus = await client(t, { urls: wire.url, discover: false, onStatus });
  assert.equal(saved(await bus.write(ns, new Uint8Array(1 << 20))), 2);
  assert.deepEqual(left, []);
});

// This one blocks the program, so it runs alone.
test("a round trip that grows to 2 s is measured through a pause of the program", async (t) => {
  const { bus, ns, wire, left } = await over(t, {});
  saved(await bus.write(ns, "warm"));
  wire.roundTripMs = 2000;
  setTimeout(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 550), 400);
  for (const text of numbers(3)) saved(await bus.write(ns, text));
  assert.deepEqual(left, []);
  assert.ok(wire.dials <= 2, `it dialled ${wire.dials} times`);
});

// It runs alone, because the others' work can hold up a dial for so long that the client starts a second.
test("behind a balancer, the given URL comes before members that are out of reach", async (t) => {
  const walls = await Promise.all(numbers(3).map(() => Wire.to(t, dev.urls[0]!, { isMute: true })));
  const hidden = await gateway(t, {
    reply(reply) {
      if (reply.kind === "located") reply.members.forEach((member, at) => (member.url = walls[at]!.url));
      return [reply];
    },
  });
  const balancer = await Wire.to(t, hidden);
  const bus = await client(t, { urls: balancer.url });
  const ns = await bus.create(t.name);
  await bus.locate(ns);
  balancer.cut();
  saved(await bus.write(ns, "bid"));
  assert.equal(bus.url, balancer.url);
  assert.deepEqual(
    walls.map(({ dials }) => dials),
    [0, 0, 0],
  );
});

// These run alone too: the others' signing would use up their time limits.
test("a node that froze before a read is not given the time that a page may take", async (t) => {
  const wire = await Wire.to(t, dev.urls[0]!);
  const bus = await client(t, { urls: [wire.url, dev.urls[1]!], timeoutMs: 10_000 });
  const ns = await bus.create(t.name);
  wire.isMute = true;
  assert.deepEqual(await texts(bus.read(ns)), []);
  assert.equal(bus.url, dev.urls[1]);
});

test("nor is one whose answer to an earlier ping comes after the read was sent", async (t) => {
  let isFrozen = false;
  const late: Reply[] = [];
  const url = await gateway(t, {
    request: (request, answer) => {
      if (!isFrozen) return [request];
      if (request.kind === "query") late.splice(0).forEach(answer);
      return [];
    },
    // The write's receipt waits for a ping, whose answer is kept back.
    reply: (reply) => {
      if (reply.kind === "verdicts" && !isFrozen) return (late.push(reply), []);
      if (reply.kind !== "hello" || late.length === 0) return [reply];
      isFrozen = true;
      return late.splice(0, Infinity, reply);
    },
  });
  const bus = await client(t, { urls: [url, dev.urls[1]!], discover: false, timeoutMs: 15_000 });
  const ns = await bus.create(t.name);
  assert.deepEqual(await texts(bus.read(ns, { from: 1 })), []);
});
