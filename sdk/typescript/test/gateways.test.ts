/** The node that a client talks to is not trusted. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { connect, saved } from "keelway";
import { folderStore } from "keelway/node";
import { bitsOf, type Reply } from "../src/format/types.js";
import { behind, cli, client, dev, home, type Meddler, numbers, texts } from "./network.js";

const lies: Record<string, Meddler> = {
  "a changed verdict": {
    reply(reply) {
      if (reply.kind === "verdicts")
        reply.verdicts[0]!.verdict = { kind: "refused", why: { kind: "closed" } };
      return [reply];
    },
  },
  "a certificate without a majority": {
    reply(reply) {
      if (reply.kind === "verdicts") reply.certificate.signatures.length = 1;
      return [reply];
    },
  },
  "a forged signature": {
    reply(reply) {
      if (reply.kind === "verdicts") reply.certificate.signatures[0]!.signature[40]! ^= 1;
      return [reply];
    },
  },
  "a certificate from an unknown charter": {
    reply(reply) {
      if (reply.kind === "verdicts") reply.certificate.statement.generation += 99;
      return [reply];
    },
  },
  "a refusal of a write that it forwards": {
    request(request, answer) {
      if (request.kind === "write")
        answer({
          kind: "declined",
          tag: request.tag,
          why: { kind: "invalid", why: { kind: "bad_signature" } },
        });
      return [request];
    },
  },
  "a changed payload": {
    reply(reply) {
      const writes = reply.kind === "page" ? reply.page.runs.at(-1)?.writes : undefined;
      if (writes) writes[writes.length - 100]! ^= 1;
      return [reply];
    },
  },
};

for (const [lie, meddler] of Object.entries(lies)) {
  test(`${lie} is caught, and the write lands once`, async (t) => {
    const { bus, ns, left } = await behind(t, meddler);
    assert.equal(saved(await bus.write(ns, "bid")), 2);
    assert.deepEqual(await texts(bus.read(ns)), ["bid"]);
    assert.match(left[0]!, /something false/);
  });
}

test("an old head is not shown", async (t) => {
  let old: Reply | undefined;
  const { bus, ns, left } = await behind(t, {
    reply: (reply) => (reply.kind === "page" ? [{ ...(old ??= reply), tag: reply.tag } as Reply] : [reply]),
  });
  assert.equal((await bus.head(ns)).lastSeq, 1);
  saved(await bus.write(ns, "bid"));
  assert.equal((await bus.head(ns)).lastSeq, 2);
  assert.match(left[0]!, /showed 1 entries where there are 2/);
});

test("a node that swallows answers is left", async (t) => {
  const { bus, ns, left } = await behind(t, { reply: (reply) => (reply.kind === "verdicts" ? [] : [reply]) });
  const writer = bus.writer(ns);
  await Promise.all(numbers(50).map((text) => writer.write(text).then(saved)));
  assert.deepEqual(await texts(bus.read(ns)), numbers(50));
  assert.match(left[0]!, /waiting too long/);
});

test("a node that turns writes away and ignores pings is left", async (t) => {
  const { bus, ns, left } = await behind(t, {
    request(request, answer) {
      if (request.kind === "ping") return [];
      if (request.kind !== "write") return [request];
      const decline = () => answer({ kind: "declined", tag: request.tag, why: { kind: "unavailable" } });
      // It is never silent, even while the client backs off.
      const timer = setInterval(decline, 100);
      t.after(() => clearInterval(timer));
      return [];
    },
  });
  assert.equal(saved(await bus.write(ns, "bid")), 2);
  assert.ok(dev.urls.includes(bus.url!));
  assert.match(left[0]!, /waiting too long|did not answer/);
});

for (const chat of ["live entries", "answers to later requests"]) {
  test(`a node that ignores a write and pings is left, though it sends ${chat}`, async (t) => {
    let isDeaf = false;
    const { bus, ns, left } = await behind(t, {
      request(request) {
        isDeaf ||= request.kind === "write";
        return isDeaf && (request.kind === "write" || request.kind === "ping") ? [] : [request];
      },
    });
    const other = await client(t);
    const isLive = chat === "live entries";
    if (isLive) texts(bus.read(ns, { follow: true })).catch(() => undefined);
    await bus.head(ns);
    const talk = () => (isLive ? other.write(ns, "chat") : bus.head(ns));
    const timer = setInterval(() => void talk().catch(() => undefined), 200);
    saved(await bus.write(ns, "bid").finally(() => clearInterval(timer)));
    assert.match(left[0]!, /waiting too long|did not answer/);
  });
}

test("order holds when writes are turned away, and live pages are dropped or doubled", async (t) => {
  let [writes, pages] = [0, 0];
  const { bus, ns } = await behind(t, {
    request(request, answer) {
      if (request.kind !== "write" || ++writes % 70 !== 0) return [request];
      answer({ kind: "declined", tag: request.tag, why: { kind: "busy", retryMs: 1 } });
      return [];
    },
    reply: (reply) => (reply.kind !== "live" ? [reply] : ++pages < 3 ? [] : [reply, reply]),
  });
  const following = texts(await bus.read(ns, { follow: true }), 302);
  const writer = bus.writer(ns);
  await Promise.all(numbers(300).map((text) => writer.write(text).then(saved)));
  for (const text of ["300", "301"]) saved(await writer.write(text));
  assert.deepEqual(await following, numbers(302));
});

const HOUR_MS = 3_600_000;

for (const [whose, skewMs] of [
  ["local", HOUR_MS],
  ["local", -HOUR_MS],
  ["node's", HOUR_MS],
  ["node's", -HOUR_MS],
] as const) {
  test(`the ${whose} clock is ${skewMs} ms off`, async (t) => {
    const { bus, ns } = await behind(t, {
      reply: (reply) => [
        reply.kind === "hello" && whose !== "local" ? { ...reply, time: reply.time + skewMs } : reply,
      ],
    });
    const { now } = Date;
    if (whose === "local") t.mock.method(Date, "now", () => now() + skewMs);
    const writer = bus.writer(ns);
    await Promise.all(numbers(20).map((text) => writer.write(text).then(saved)));
    assert.deepEqual(await texts(bus.read(ns)), numbers(20));
  });
}

test("the outbox settles what a run left unknown, sent or not", async (t) => {
  const store = folderStore(join(home, "outbox"));
  let [seen, allSeen] = [0, () => {}];
  const { bus, ns } = await behind(
    t,
    {
      request(request) {
        if (request.kind === "write" && ++seen === 4) allSeen();
        return request.kind === "write" && seen > 2 ? [] : [request];
      },
      reply: (reply) => (reply.kind === "verdicts" ? [] : [reply]),
    },
    { store },
  );
  const writer = bus.writer(ns);
  const pending = Promise.all(numbers(4).map((text) => writer.write(text)));
  await new Promise<void>((resolve) => (allSeen = resolve));
  bus.close();
  assert.deepEqual(
    (await pending).map(({ outcome }) => outcome),
    Array(4).fill("unknown"),
  );

  const next = await client(t, { store });
  assert.deepEqual(
    next.recovered.map(({ data }) => new TextDecoder().decode(data)),
    numbers(4),
  );
  assert.deepEqual(await Promise.all(next.recovered.map(({ written }) => written.then(saved))), [2, 3, 4, 5]);
  assert.deepEqual(await texts(next.read(ns)), numbers(4));
  while ((await store.names()).length > 0) await next.head(ns);
});

test("a node of another network is not used", async () => {
  const elsewhere = connect({ ...dev, network: "ab".repeat(32), timeoutMs: 2000 });
  await assert.rejects(elsewhere, /belongs to another network/);
});

test("a chain of handovers that comes in parts is put together", async (t) => {
  let parts = 0;
  const after = new Set<number>();
  const { bus, ns, left } = await behind(t, {
    request(request) {
      if (request.kind === "query" && request.query.kind === "locate_after") after.add(request.tag);
      return [request];
    },
    reply(reply) {
      if (reply.kind !== "located") return [reply];
      if (after.has(reply.tag)) parts++;
      return [{ ...reply, chain: after.has(reply.tag) ? reply.chain.slice(0, 1) : reply.chain.slice(-1) }];
    },
  });
  cli("dev", "add");
  cli("ns", "move", ns, "--to", "node1,node2,node4");
  assert.equal(saved(await bus.write(ns, "bid")), 2);
  assert.deepEqual([left, parts], [[], 4]);
});

/**
 * Sends so many writes to a node that has room for 20, and whose receipts come `slowMs` late.
 * The client's clock stands while the real node works, so it counts only the client's own waits.
 */
async function sendBacklog(t: TestContext, count: number, slowMs: number) {
  const STEP_MS = 10;
  let [open, unanswered, requests, now, trips] = [0, 0, 0, 0, 0];
  let deliver: (reply: Reply) => void;
  const late: [number, Reply & { kind: "verdicts" }][] = [];
  const { bus, ns, left } = await behind(t, {
    request(request, answer) {
      deliver = answer;
      if (request.kind !== "write") return [request];
      requests++;
      if (open < 20) return (open++, unanswered++, [request]);
      answer({ kind: "declined", tag: request.tag, why: { kind: "busy", retryMs: 100 } });
      return [];
    },
    reply(reply) {
      if (reply.kind === "declined") [open, unanswered] = [open - 1, unanswered - 1];
      if (reply.kind !== "verdicts") return [reply];
      unanswered -= reply.verdicts.length;
      late.push([now + slowMs, reply]);
      return [];
    },
  });
  const began = performance.now();
  t.mock.method(performance, "now", () => began + now);
  const timer = setInterval(() => {
    if (unanswered > 0) return;
    now += STEP_MS;
    if (late[0] && late[0][0] <= now) trips++;
    while (late[0] && late[0][0] <= now) {
      const [, reply] = late.shift()!;
      open -= reply.verdicts.length;
      deliver(reply);
    }
  }, STEP_MS);
  t.after(() => clearInterval(timer));
  // Deadlines go by the nodes' clocks, which run on.
  const terms = { timeoutMs: 30_000, lifetimeMs: 280_000 };
  (await Promise.all(Array.from({ length: count }, () => bus.write(ns, "bid", terms)))).forEach(saved);
  assert(requests < 3 * count, `${requests} requests`);
  assert(trips <= (3 * count) / 20, `${trips} round trips`);
  assert.deepEqual(left, []);
}

test("a backlog for a full node waits in the client", (t) => sendBacklog(t, 1000, 0));

// After two seconds the client would leave it.
test("a slow node that owes answers is not probed for room", (t) => sendBacklog(t, 60, 1500));

test("a client stays with a node that holds its write, until half of its time-out is gone", async (t) => {
  let questions = 0;
  let hello: Reply | undefined;
  // The stand-in answers pings itself, so that a late real node does not get it left for silence.
  const { bus, ns, left } = await behind(t, {
    request(request, answer) {
      if (request.kind === "ping" && hello?.kind === "hello") answer({ ...hello, time: Date.now() });
      else if (request.kind === "cancel" && request.tag === Number.MAX_SAFE_INTEGER - 2) {
        questions++;
        answer({ kind: "held", committees: [bitsOf(ns, 256)] });
      } else if (request.kind !== "write") return [request];
      return [];
    },
    reply: (reply) => ((hello ??= reply), [reply]),
  });
  saved(await bus.write(ns, "bid"));
  assert.match(left[0]!, /waiting too long/);
  assert(questions > 8, `${questions} questions`);
});

test("an ordered writer's writes that are submitted again stay in order through an outage", async (t) => {
  let [state, requests] = ["lost", 0];
  const { bus, ns } = await behind(t, {
    request(request, answer) {
      if (request.kind !== "write" || (state === "back" && ++requests > 200)) return [request];
      if (state === "back") answer({ kind: "declined", tag: request.tag, why: { kind: "unavailable" } });
      return [];
    },
  });
  const writer = bus.writer(ns, { timeoutMs: 1500, lifetimeMs: 280_000 });
  const unknown = await Promise.all(numbers(200).map((text) => writer.write(text)));
  state = "back";
  const again = await Promise.all(unknown.map(({ write }) => bus.submit(write!)));
  assert(requests <= 3 * 200, `${requests} requests`);
  again.forEach(saved);
  assert.deepEqual(await texts(bus.read(ns)), numbers(200));
});
