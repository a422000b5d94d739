/**
 * Seeded runs that time out, cut, cancel and close at every point, and then hold the log against what was
 * reported. SEEDS sets how many there are. A seed fixes the faults, but not the timing of the real nodes.
 */

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { setImmediate as turn, setTimeout as sleep } from "node:timers/promises";
import { type Client, ReadError, saved, type Store, type Written } from "keelway";
import { client, gateway, numbers } from "./network.js";
import { Wire } from "./wire.js";

const SEEDS = Number(process.env.SEEDS ?? 40);

/** Whole numbers below a bound, from a linear congruential generator. */
function dice(seed: number): (below: number) => number {
  let state = Math.imul(seed + 1, 0x9e3779b9);
  return (below) => Math.floor((((state = Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32) * below);
}
type Dice = ReturnType<typeof dice>;

/** Waits for nothing, some microtasks, a turn of the event loop or a few milliseconds. */
async function dally(roll: Dice): Promise<void> {
  const kind = roll(8);
  if (kind === 0) await sleep(roll(30));
  else if (kind === 1) await turn();
  else if (kind < 5) for (let ticks = roll(8); ticks > 0; ticks--) await Promise.resolve();
}

function slowStore(roll: Dice): Store {
  const values = new Map<string, Uint8Array>();
  return {
    get: (name) => Promise.resolve(values.get(name)),
    set: (name, value) => (values.set(name, value), dally(roll)),
    delete: (name) => dally(roll).then(() => void values.delete(name)),
    names: () => Promise.resolve([...values.keys()]),
  };
}

/** A link to a gateway that drops, doubles and turns away messages, and keeps a copy of every write. */
async function stormy(t: TestContext, roll: Dice) {
  const copies: Uint8Array[] = [];
  const url = await gateway(t, {
    request(request, answer) {
      if (request.kind !== "write" && request.kind !== "query") return [request];
      if (request.kind === "write") copies.push(request.write.slice());
      const fault = roll(60);
      if (fault === 0) wire.cut();
      if (fault === 1 || fault === 2)
        answer({ kind: "declined", tag: request.tag, why: { kind: "busy", retryMs: 1 } });
      if (fault === 3 && request.kind === "write") {
        answer({ kind: "declined", tag: request.tag, why: { kind: "not_yet", why: { kind: "over_quota" } } });
      }
      return fault === 2 ? [] : fault === 4 ? [request, request] : [request];
    },
    reply: (reply) => (reply.kind === "live" ? Array<typeof reply>(roll(3)).fill(reply) : [reply]),
  });
  const wire = await Wire.to(t, url);
  return { wire, copies };
}

async function log(bus: Client, ns: string): Promise<Map<string, number>> {
  const seqs = new Map<string, number>();
  for await (const { kind, text, seq } of await bus.read(ns)) {
    assert.ok(!seqs.has(text), `${text} is in the log twice`);
    if (kind === "data") seqs.set(text, seq);
  }
  return seqs;
}

async function writing(t: TestContext, seed: number): Promise<void> {
  const [roll, judge] = [dice(seed), await client(t)];
  const ns = await judge.create(t.name);
  const { wire, copies } = await stormy(t, dice(-seed - 2));
  const store = roll(2) ? slowStore(dice(seed << 8)) : undefined;
  const bus = await client(t, { urls: wire.url, discover: false, store });
  const limits = () => ({
    timeoutMs: [0, 60, 2000, 2000][roll(4)],
    lifetimeMs: [5, 60, 30_000, 30_000][roll(4)],
  });
  const writers = [bus.writer(ns, limits()), bus.writer(ns, limits()), bus.writer(ns, { timeoutMs: 2000 })];
  const calls: { text: string; lane: number; outcome: Promise<Written | undefined> }[] = [];
  const flushes: Promise<unknown>[] = [];
  const closeAt = roll(120);

  for (let step = 0; step < 80; step++) {
    if (step === closeAt) bus.close();
    const [lane, text] = [roll(4), `${step}`];
    const [writer, id] = [writers[lane], roll(3) === 0 ? text : undefined];
    const payload = roll(100) === 0 ? text.padEnd((1 << 20) + 1) : text;
    const pending = writer ? writer.write(payload, { id }) : bus.write(ns, payload, { id, ...limits() });
    const outcome = pending.catch(({ message }: Error) => void assert.match(message, /closed/));
    calls.push({ text, lane, outcome });
    if (writer && roll(10) === 0) {
      const before = calls.filter((call) => call.lane === lane);
      const check = async (last: Written | undefined) => {
        const all = await Promise.all(before.map(({ outcome }) => outcome));
        if (last?.outcome === "saved") assert.ok(all.every((written) => written?.outcome === "saved"));
      };
      flushes.push(
        writer.flush().then(check, () => undefined),
        writer.ready().catch(() => undefined),
      );
    }
    await dally(roll);
  }
  const outcomes = await Promise.all(calls.map(({ outcome }) => outcome));
  await Promise.all(flushes);
  bus.close();

  // Every copy that anybody holds now gets its chance to land, as do the retries that an application may make.
  for (const name of (await store?.names()) ?? [])
    copies.push(...[await store?.get(name)].filter((kept) => !!kept));
  for (const [at, written] of outcomes.entries()) {
    const { text } = calls[at]!;
    if (written?.outcome === "refused" && written.reason === "expired" && roll(2)) {
      await judge.write(ns, `${text} again`, { id: written.id });
    }
  }
  const distinct = new Map(
    [...copies, ...outcomes.flatMap((written) => written?.write ?? [])].map((bytes) => [bytes.join(), bytes]),
  );
  await Promise.all([...distinct.values()].map((bytes) => judge.submit(bytes, { timeoutMs: 500 })));

  const seqs = await log(judge, ns);
  calls.forEach(({ text }, at) => {
    const written = outcomes[at];
    if (written?.outcome === "saved") assert.equal(seqs.get(text), written.seq, `write ${text}`);
    else if (!written?.id || written.outcome === "refused")
      assert.equal(seqs.get(text), undefined, `write ${text}`);
  });
  for (const lane of writers.keys()) {
    const landed = calls
      .filter((call) => call.lane === lane)
      .map(({ text }) => seqs.get(text) ?? seqs.get(`${text} again`));
    const own = calls.filter((call) => call.lane === lane).map(({ text }) => seqs.get(text));
    own.forEach((seq, at) => {
      if (seq !== undefined && at > 0)
        assert.ok((landed[at - 1] ?? Infinity) < seq, `writer ${lane}: ${own.join()}`);
    });
  }
}

async function reading(t: TestContext, seed: number): Promise<void> {
  const [roll, source] = [dice(seed), await client(t)];
  const rooms = await Promise.all(numbers(3).map((room) => source.create(`${t.name} ${room}`)));
  const { wire } = await stormy(t, dice(-seed - 2));
  const feeding = rooms.map(async (room) => {
    for (const text of numbers(15)) saved(await source.write(room, text));
  });
  const seen = new Map(rooms.map((room) => [room, [] as number[]]));
  let [resume, count] = ["", 0];

  while (count < 3 * 16) {
    const bus = await client(t, { urls: wire.url, discover: false });
    const [follow, timeoutMs, closesClient] = [roll(2) === 0, [0, 2000, 2000][roll(3)], roll(2) === 0];
    let reader: Awaited<ReturnType<Client["read"]>> | undefined;
    const close = () => (closesClient || !reader ? bus.close() : reader.close());
    const closing = setTimeout(close, roll(150));
    try {
      reader = await bus.read(rooms, { resume, follow, timeoutMs });
      for await (const { ns, seq } of reader) {
        seen.get(ns)!.push(seq);
        count++;
        if (roll(20) === 0) break;
        if (roll(20) === 0) close();
        await dally(roll);
      }
    } catch (error) {
      assert.ok(
        error instanceof ReadError && ["stopped", "timeout", "busy"].includes(error.code),
        error as Error,
      );
    }
    resume = reader?.cursor() ?? resume;
    clearTimeout(closing);
    bus.close();
  }
  await Promise.all(feeding);
  for (const seqs of seen.values()) assert.deepEqual(seqs, numbers(17).slice(1).map(Number));
}

void describe("chaos", { concurrency: 4 }, () => {
  for (let seed = 0; seed < SEEDS; seed++) {
    test(`the log agrees with every outcome, seed ${seed}`, (t) => writing(t, seed));
    test(`a cursor resumes with no gap or repeat, seed ${seed}`, (t) => reading(t, seed));
  }
});
