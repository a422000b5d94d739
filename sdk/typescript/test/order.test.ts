/** The log gets a prefix of a writer's writes, and the outcomes say so. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Options, saved, type Store, type Written } from "keelway";
import { Clock } from "../src/clock.js";
import { decode } from "../src/format/codec.js";
import { type Reply, type Request, Write } from "../src/format/types.js";
import { payloadOf, predecessorOf, split } from "../src/format/write.js";
import { Writer } from "../src/writer.js";
import { memoryStore } from "./memory.js";
import { behind, client, gateway, numbers, texts } from "./network.js";

const carries = (request: Request, text: string) =>
  request.kind === "write" &&
  new TextDecoder().decode(payloadOf(decode(Write, request.write).action)) === text;
/** Whether a value in the outbox ends with a write of this text. */
const isLast = (value: Uint8Array, text: string) =>
  carries({ kind: "write", tag: 0, write: split(value).at(-1)! }, text);
const withholding = (text: string) => ({
  request: (request: Request) => (carries(request, text) ? [] : [request]),
});

for (const savedBy of ["this writer", "an earlier run"]) {
  test(`a name that ${savedBy} saved does not let later writes pass earlier ones`, async (t) => {
    const { bus, ns } = await behind(t, withholding("18"));
    const writer = bus.writer(ns, { timeoutMs: 1000 });
    saved(await bus.write(ns, "17", { id: "17" }));
    const ids = savedBy === "this writer" ? ["16", "18", "16", "19"] : ["18", "17", "19"];
    ids.forEach((id) => void writer.write(id, { id }));
    await writer.flush();
    assert.ok(!(await texts(bus.read(ns))).includes("19"));
  });
}

test("nor when the writes end unknown and are submitted again", async (t) => {
  let [isDown, withheld] = [false, "18"];
  const { bus, ns } = await behind(t, {
    request: (request) =>
      (isDown && request.kind === "write") || carries(request, withheld) ? [] : [request],
  });
  saved(await bus.write(ns, "17", { id: "17" }));
  isDown = true;
  const writer = bus.writer(ns, { timeoutMs: 1000, lifetimeMs: 120_000 });
  const writes = await Promise.all(["18", "17", "19"].map((id) => writer.write(id, { id })));
  isDown = false;
  const again = await bus.submit(writes[2]!.write!, { timeoutMs: 1000 });
  assert.deepEqual([again.outcome, again.id], ["unknown", writes[2]!.id]);
  assert.deepEqual(await texts(bus.read(ns)), ["17"]);
  withheld = "none";
  const ends = await Promise.all([again, writes[1]!, writes[0]!].map(({ write }) => bus.submit(write!)));
  assert.deepEqual(ends.map(saved), [4, 2, 3]);
});

test("nor does such a write pass one that is refused by then", async (t) => {
  let isDown = false;
  const { bus, ns } = await behind(t, {
    request: (request) => (isDown && request.kind === "write" ? [] : [request]),
  });
  saved(await bus.write(ns, "17", { id: "17" }));
  isDown = true;
  const writer = bus.writer(ns, { timeoutMs: 1000, lifetimeMs: 120_000 });
  const writes = await Promise.all(["18", "17", "19"].map((id) => writer.write(id, { id })));
  isDown = false;
  saved(await bus.write(ns, "other", { id: "18" }));
  assert.deepEqual(await bus.submit(writes[2]!.write!), {
    outcome: "not_yet",
    reason: "predecessor_missing",
    id: writes[2]!.id,
    write: writes[2]!.write,
  });
  assert.deepEqual(await texts(bus.read(ns)), ["17", "other"]);
});

/** A client whose writes get nowhere while `link.isDown`. */
async function cutOff(t: TestContext, options: Partial<Options> = {}) {
  const [near, link] = [await client(t), { isDown: true }];
  const request = (request: Request) => (link.isDown && request.kind === "write" ? [] : [request]);
  const urls = await gateway(t, { request });
  const bus = await client(t, { urls, discover: false, timeoutMs: 1000, ...options });
  return { near, link, bus, ns: await near.create(t.name) };
}

const fate = (written: Written) => (written.outcome === "saved" ? written.seq : written.reason);
const patient = { timeoutMs: 30_000 };

test("a second write that is submitted again does not pass a first that is a conflict", async (t) => {
  const { near, link, bus, ns } = await cutOff(t);
  saved(await near.write(ns, "other", { id: "a" }));
  const writer = bus.writer(ns, { lifetimeMs: 120_000 });
  const writes = await Promise.all(["a", "b"].map((id) => writer.write(id, { id })));
  link.isDown = false;
  assert.equal(fate(await bus.submit(writes[0]!.write!, patient)), "conflict");
  assert.equal(fate(await bus.submit(writes[1]!.write!, patient)), "predecessor_missing");
  assert.deepEqual(await texts(near.read(ns)), ["other"]);
});

for (const run of ["this", "an earlier"]) {
  test(`a saved name of ${run} run keeps its number when it is submitted behind a refused write`, async (t) => {
    const store = memoryStore();
    const { near, link, bus: first, ns } = await cutOff(t, { store });
    const writer = first.writer(ns, { lifetimeMs: 120_000 });
    let writes = await Promise.all(["a", "b", "c", "d", "e"].map((id) => writer.write(id, { id })));
    let bus = first;
    if (run !== "this") {
      bus = await client(t, { urls: first.url!, discover: false, timeoutMs: 1000, store });
      writes = await Promise.all(bus.recovered.map(({ written }) => written));
    }
    for (const id of ["a", "d"]) saved(await near.write(ns, "other", { id }));
    for (const id of ["b", "e"]) saved(await near.write(ns, id, { id }));
    link.isDown = false;
    const told = await Promise.all(writes.map(({ write }) => bus.submit(write!, patient)));
    assert.deepEqual(told.map(fate), ["conflict", 4, "predecessor_missing", "conflict", 5]);
    assert.deepEqual(
      told.map(({ write }) => write),
      writes.map(({ write }) => write),
    );
    assert.deepEqual(await texts(near.read(ns)), ["other", "other", "b", "e"]);
  });
}

test("so does one that is recovered behind a refused write", async (t) => {
  const store = memoryStore();
  const { near, bus, ns } = await cutOff(t, { store });
  const writer = bus.writer(ns, { lifetimeMs: 120_000 });
  await Promise.all(["a", "b", "c"].map((id) => writer.write(id, { id })));
  saved(await near.write(ns, "other", { id: "a" }));
  saved(await near.write(ns, "c", { id: "c" }));
  const { recovered } = await client(t, { store });
  const told = await Promise.all(recovered.map(({ written }) => written.then(fate)));
  assert.deepEqual(told, ["conflict", "predecessor_missing", 3]);
});

test("another client's write under the same name lets no write pass an earlier one", async (t) => {
  const near = await client(t);
  const ns = await near.create(t.name);
  let sent = () => {};
  const isSent = new Promise<void>((resolve) => (sent = resolve));
  let last: Uint8Array | undefined;
  const request = (request: Request) => {
    if (request.kind === "write" && carries(request, "c")) [last] = [request.write.slice(), sent()];
    return ["a", "b", "c"].some((text) => carries(request, text)) ? [] : [request];
  };
  const bus = await client(t, { urls: await gateway(t, { request }), discover: false });
  const writer = bus.writer(ns);
  for (const id of ["a", "b", "c"]) void writer.write(id, { id });
  await isSent;
  saved(await near.write(ns, "b", { id: "b" }));
  assert.equal((await near.submit(last!, { timeoutMs: 1000 })).outcome, "unknown");
  assert.deepEqual(await texts(near.read(ns)), ["b"]);
});

test("nor does a copy of a write behind a repeated name", async (t) => {
  const { near, link, bus, ns } = await cutOff(t);
  saved(await near.write(ns, "a", { id: "a" }));
  const writer = bus.writer(ns, { lifetimeMs: 120_000 });
  const writes = await Promise.all(["b", "a", "c"].map((id) => writer.write(id, { id })));
  link.isDown = false;
  for (const submitter of [bus, near]) await submitter.submit(writes[2]!.write!.slice(), { timeoutMs: 1000 });
  assert.deepEqual(await texts(near.read(ns)), ["a"]);
});

for (const run of ["this run", "a later run with no key"]) {
  test(`new writes among repeated names and printed IDs land in order in ${run}`, async (t) => {
    const store = memoryStore();
    const { near, link, bus, ns } = await cutOff(t, { store, timeoutMs: 30_000 });
    const [old, all] = [["0", "2", "3", "6"], numbers(9)];
    const ids: (string | undefined)[] = [...all];
    for (const id of old) ids[+id] = (await near.write(ns, id, { id: id === "2" ? undefined : id })).id;
    ids[7] = undefined;
    link.isDown = run !== "this run";
    const writer = bus.writer(ns);
    let told = all.map((text, at) => writer.write(text, { id: ids[at] }));
    if (run !== "this run") {
      bus.close();
      await writer.flush();
      told = (await client(t, { store, key: undefined })).recovered.map(({ written }) => written);
    }
    assert.deepEqual((await Promise.all(told)).map(fate), [2, 6, 3, 4, 7, 8, 5, 9, 10]);
    assert.deepEqual(await texts(near.read(ns)), [...old, "1", "4", "5", "7", "8"]);
  });
}

for (const fault of ["damaged", "stored while the outbox is read"]) {
  test(`a recovered write does not pass one that is ${fault}`, async (t) => {
    const store = memoryStore();
    const { near, bus, ns } = await cutOff(t, { store });
    saved(await near.write(ns, "a", { id: "a" }));
    const writer = bus.writer(ns, { lifetimeMs: 120_000 });
    await Promise.all(["b", "a", "c"].map((id) => writer.write(id, { id })));
    const [first, ...rest] = (await store.names()).sort();
    let listings = 0;
    const late: Store = { ...store, names: () => (listings++ === 0 ? Promise.resolve(rest) : store.names()) };
    if (fault === "damaged") await store.set(first!, new Uint8Array(40));
    const { recovered } = await client(t, { store: fault === "damaged" ? store : late });
    assert.equal(fate(await recovered.at(-1)!.written), "predecessor_missing");
    assert.deepEqual(await texts(near.read(ns)), ["a"]);
  });
}

test("a gateway that calls a saved name unused does not let later writes pass earlier ones", async (t) => {
  const request = (request: Request, answer: (reply: Reply) => void) => {
    if (request.kind !== "write" || decode(Write, request.write).expectSeq === null)
      return carries(request, "18") ? [] : [request];
    answer({
      kind: "declined",
      tag: request.tag,
      why: { kind: "not_yet", why: { kind: "seq_ahead", lastSeq: 2 } },
    });
    return [];
  };
  const { bus, ns } = await behind(t, { request });
  saved(await bus.write(ns, "17", { id: "17" }));
  const writer = bus.writer(ns, { timeoutMs: 1000 });
  for (const id of ["18", "17", "19"]) void writer.write(id, { id });
  await writer.flush();
  assert.ok(
    [["17"], ["17", "18"], ["17", "18", "19"]].map(String).includes(String(await texts(bus.read(ns)))),
  );
});

test("names that were saved keep their numbers behind a write that is refused", async (t) => {
  const store = memoryStore();
  const bus = await client(t);
  const ns = await bus.create(t.name);
  for (const id of ["a", "b"]) saved(await bus.write(ns, id, { id }));
  saved(await bus.change(ns, { kind: "close" }));
  const list = ["new", "a", "newer", "b"];
  const told = ["closed", 2, "predecessor_lost", 3];

  const writer = bus.writer(ns);
  assert.deepEqual(await Promise.all(list.map((id) => writer.write(id, { id }).then(fate))), told);
  assert.equal(fate(await writer.write("a", { id: "a" })), 2);

  const first = await client(t, { store });
  const stopped = first.writer(ns);
  for (const id of list) void stopped.write(id, { id });
  first.close();
  await stopped.flush();
  const { recovered } = await client(t, { store });
  assert.deepEqual(await Promise.all(recovered.map(({ written }) => written.then(fate))), told);
});

test("a repeated name does not let a recovered write pass one that expired", async (t) => {
  const store = memoryStore();
  const { bus, ns } = await behind(t, withholding("18"), { store });
  saved(await bus.write(ns, "17", { id: "17" }));
  const writer = bus.writer(ns);
  // An ID as it is printed, with a deadline in 1970.
  void writer.write("18", { id: `auto-${"1".padStart(16, "0").repeat(2)}` });
  for (const id of ["17", "19"]) void writer.write(id, { id });
  bus.close();
  await writer.flush();
  const next = await client(t, { store });
  assert.equal((await Promise.all(next.recovered.map(({ written }) => written))).length, 3);
  assert.deepEqual(await texts(next.read(ns)), ["17"]);
});

for (const fault of ["is being stored", "has just failed"]) {
  test(`a kill while a write ${fault} leaves no later one to pass it`, async (t) => {
    const [store, isStoring] = [memoryStore(), fault === "is being stored"];
    const holds = async (name: string, text: string) => isLast((await store.get(name))!, text);
    /** The second and third writes each get a spare, a little later. */
    const signings = async () => {
      const values = await Promise.all((await store.names()).map((name) => store.get(name)));
      return values.flatMap((value) => split(value!)).length;
    };
    const never = new Promise<void>(() => {});
    const dying: Store = {
      ...store,
      set: (name, value) => (isStoring && isLast(value, "18") ? never : store.set(name, value)),
      delete: async (name) => ((await holds(name, "19")) ? never : store.delete(name)),
    };
    const near = await client(t);
    const ns = await near.create(t.name);
    saved(await near.write(ns, "17", { id: "17" }));
    const urls = await gateway(t, {
      request(request, answer) {
        if (request.kind !== "write" || !carries(request, "18")) return [request];
        const why = { kind: "not_yet", why: { kind: "disk_full" } } as const;
        const refuse = async () => {
          while ((await signings()) < 5) await sleep(10);
          answer({ kind: "declined", tag: request.tag, why });
        };
        return (void refuse(), []);
      },
    });
    const first = await client(t, { urls, discover: false, store: dying });
    const writer = first.writer(ns, { timeoutMs: isStoring ? 1000 : 30_000 });
    for (const id of ["18", "17", "19"]) void writer.write(id, { id });
    await writer.flush();
    first.close();

    const next = await client(t, { store });
    await Promise.all(next.recovered.map(({ written }) => written));
    assert.deepEqual(await texts(near.read(ns)), isStoring ? ["17"] : ["17", "18", "19"]);
  });
}

test("a named write that times out is in the outbox when its outcome is told", async (t) => {
  const store = memoryStore();
  const slow: Store = { ...store, set: (name, value) => sleep(100).then(() => store.set(name, value)) };
  const ns = await (await client(t)).create(t.name);
  const urls = await gateway(t, { request: (request) => (request.kind === "write" ? [] : [request]) });
  const writer = (await client(t, { urls, discover: false, store: slow })).writer(ns, { timeoutMs: 1000 });
  const written = await Promise.all(numbers(30).map((id) => writer.write(id, { id })));
  assert.deepEqual(new Set(written.map(({ outcome }) => outcome)), new Set(["unknown"]));
  assert.equal((await store.names()).length, 30);
});

test("recovered names go out together, also without their key", async (t) => {
  const store = memoryStore();
  const ns = await (await client(t)).create(t.name);
  const first = await client(t, { store });
  const writer = first.writer(ns);
  for (const id of numbers(5)) void writer.write(id, { id });
  first.close();
  await writer.flush();
  const waiting: Request[] = [];
  const request = (request: Request) => {
    if (!numbers(5).some((text) => carries(request, text))) return [request];
    return waiting.push(request) < 5 ? [] : waiting.length === 5 ? waiting : [request];
  };
  const next = await client(t, {
    urls: await gateway(t, { request }),
    discover: false,
    store,
    key: undefined,
  });
  assert.deepEqual(
    await Promise.all(next.recovered.map(({ written }) => written.then(saved))),
    [2, 3, 4, 5, 6],
  );
  assert.equal(new Set(waiting.slice(0, 5).map((sent) => sent.kind === "write" && sent.tag)).size, 5);
});

test("names that are saved already go out together too", async (t) => {
  const near = await client(t);
  const ns = await near.create(t.name);
  for (const id of numbers(5)) saved(await near.write(ns, id, { id }));
  const waiting: Request[] = [];
  const request = (request: Request) => {
    if (!numbers(5).some((text) => carries(request, text))) return [request];
    return waiting.push(request) < 5 ? [] : waiting.length === 5 ? waiting : [request];
  };
  const bus = await client(t, { urls: await gateway(t, { request }), discover: false });
  const writer = bus.writer(ns);
  const told = await Promise.all(numbers(6).map((id) => writer.write(id, { id }).then(saved)));
  assert.deepEqual(told, [2, 3, 4, 5, 6, 7]);
  assert.equal(new Set(waiting.slice(0, 5).map((sent) => sent.kind === "write" && sent.tag)).size, 5);
});

test("new names go out together, without waiting for each other's outcomes", async (t) => {
  const waiting: Request[] = [];
  const request = (request: Request) => {
    if (!numbers(5).some((text) => carries(request, text))) return [request];
    return waiting.push(request) < 5 ? [] : waiting.length === 5 ? waiting : [request];
  };
  const ns = await (await client(t)).create(t.name);
  const bus = await client(t, { urls: await gateway(t, { request }), discover: false });
  const writer = bus.writer(ns);
  assert.deepEqual(
    await Promise.all(numbers(5).map((id) => writer.write(id, { id }).then(saved))),
    [2, 3, 4, 5, 6],
  );
  assert.ok(waiting.length >= 5);
});

test("no write is reported saved behind one that is unknown", async (t) => {
  let [first, sent] = [-1, () => {}];
  const isJudged = new Promise<void>((resolve) => (sent = resolve));
  const { bus, ns } = await behind(t, {
    request(request) {
      if (request.kind === "write" && carries(request, "0")) first = request.tag;
      return [request];
    },
    reply(reply) {
      if (reply.kind !== "verdicts") return [reply];
      if (reply.verdicts.some(({ tag }) => tag === first)) return (sent(), []);
      return [reply];
    },
  });
  const writer = bus.writer(ns);
  const pending = [writer.write("0")];
  await isJudged;
  pending.push(writer.write("1"));
  while ((await bus.head(ns)).lastSeq < 3);
  await bus.head(ns);
  bus.close();
  assert.notDeepEqual(
    (await Promise.all(pending)).map(({ outcome }) => outcome),
    ["unknown", "saved"],
  );
});

test("a trickle does not widen the window", async () => {
  let answer: Promise<Written> = Promise.resolve({ outcome: "saved", seq: 1 });
  const writer = new Writer(() => answer.then(), null);
  const payload = new Uint8Array(20_000);
  for (let count = 0; count < 200; count++) await writer.write(payload);
  answer = new Promise(() => {});
  let open = 0;
  while (await Promise.race([writer.ready().then(() => true), new Promise((full) => setImmediate(full))])) {
    void writer.write(payload);
    open++;
  }
  assert.equal(open, 13);
});

test("a client without the key finds a saved name behind a refused write too", async (t) => {
  const store = memoryStore();
  const { near, bus, ns } = await cutOff(t, { store });
  const writer = bus.writer(ns, { lifetimeMs: 120_000 });
  await Promise.all(["a", "b", "c"].map((id) => writer.write(id, { id })));
  saved(await near.write(ns, "other", { id: "a" }));
  saved(await near.write(ns, "c", { id: "c" }));
  const { recovered } = await client(t, { store, key: undefined });
  const told = await Promise.all(recovered.map(({ written }) => written.then(fate)));
  assert.deepEqual(told, ["conflict", "predecessor_missing", 3]);
  assert.deepEqual(await texts(near.read(ns)), ["other", "c"]);
});

test("retries leave no copy of a saved write in the outbox", async (t) => {
  const store = memoryStore();
  const { link, bus, ns } = await cutOff(t, { store });
  const send = (lifetimeMs: number) => bus.write(ns, "bid", { id: "order", lifetimeMs });
  const [{ write }] = await Promise.all([send(120_000), send(130_000)]);
  await bus.submit(write!);
  assert.equal((await store.names()).length, 2);
  link.isDown = false;
  saved(await bus.submit(write!, patient));
  await bus.head(ns, patient);
  assert.deepEqual(await store.names(), []);
});

for (const [hours, isNamed] of [
  [2, false],
  [2, true],
  [0, false],
] as const) {
  const told = `${isNamed ? "named" : "automatic"} write is told that one of ${hours} hours ago is forgotten`;
  test(`a writer ${hours ? "goes on" : "stops"} when its ${told}`, async (t) => {
    let aheadMs = 0;
    t.mock.method(Clock.prototype, "time", () => Date.now() + aheadMs);
    const { bus, ns } = await behind(t, {
      request(request, answer) {
        if (request.kind !== "write" || !carries(request, "1")) return [request];
        const namesIt = predecessorOf(decode(Write, request.write).order) !== null;
        aheadMs = namesIt ? hours * 3_600_000 : 0;
        if (!namesIt) return [request];
        answer({ kind: "declined", tag: request.tag, why: { kind: "not_yet", why: { kind: "forgotten" } } });
        return [];
      },
    });
    const writer = bus.writer(ns);
    saved(await writer.write("0"));
    const [first] = await Promise.all(["1", "2"].map((id) => writer.write(id, isNamed ? { id } : {})));
    assert.equal(first!.outcome, hours ? "saved" : "not_yet");
    assert.deepEqual(await texts(bus.read(ns)), hours ? ["0", "1", "2"] : ["0"]);
  });
}
