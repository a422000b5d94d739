/** A client's own pages, waiting on a link, are not held against its node. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, type ReadError, saved, type Status, token } from "keelway";
import type { Reply, Request } from "../src/format/types.js";
import { cli, client, dev, gateway, home, numbers, owner, texts } from "./network.js";
import { Wire } from "./wire.js";

/** A namespace with one large entry, and a committee that no new client knows. */
async function lot(t: TestContext): Promise<string> {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  saved(await bus.change(ns, { kind: "set_placement", ownCommittee: true, members: null, sites: [] }));
  saved(await bus.write(ns, "bid".padEnd(200_000)));
  while (!cli("ns", "show", ns, "--json").includes('"own_committee":true')) await sleep(50);
  return ns;
}

/** How many of that many reads end well, and why the client left nodes. */
async function readAll(
  t: TestContext,
  urls: string,
  ns: string,
  count: number,
  first?: (bus: Client) => Promise<unknown>,
) {
  const left: string[] = [];
  const onStatus = (status: Status) => void (status.connected || left.push(status.why));
  const bus = await client(t, { urls, discover: false, onStatus });
  await first?.(bus);
  const reads = await Promise.allSettled(numbers(count).map(() => texts(bus.read(ns, { timeoutMs: 8000 }))));
  return [reads.filter(({ status }) => status === "fulfilled").length, left];
}

test("a charter that waits behind the client's own pages costs no read", async (t) => {
  const wire = await Wire.to(t, dev.urls[0]!, { downBytesPerS: 500_000 });
  assert.deepEqual(await readAll(t, wire.url, await lot(t), 30), [30, []]);
});

test("a node that answers pings at once, and brings pages over a thin link, is kept", async (t) => {
  let answer: (reply: Reply) => void;
  // The pages come last first, as a member's workers may finish them.
  const queue: (Reply & { tag: number })[] = [];
  const link = setInterval(() => queue.length > 0 && answer(queue.sort((a, b) => a.tag - b.tag).pop()!), 500);
  t.after(() => clearInterval(link));
  const urls = await gateway(t, {
    request: (request, speak) => ((answer = speak), [request]),
    reply: (reply) => (reply.kind === "page" ? (queue.push(reply), []) : [reply]),
  });
  const ns = await lot(t);
  assert.deepEqual(await readAll(t, urls, ns, 20, (bus) => bus.head(ns)), [20, []]);
});

/** Reads a namespace that the first node only calls unavailable, while another is polled through that node. */
async function readBesidePolls(t: TestContext, others: string[], timeoutMs: number): Promise<unknown> {
  const owner = await client(t);
  const [polled, lost] = [await owner.create(`${t.name} polled`), await owner.create(`${t.name} lost`)];
  const url = await gateway(t, {
    request: (request, answer) => {
      if (request.kind !== "query" || request.ns !== lost) return [request];
      setTimeout(() => answer({ kind: "declined", tag: request.tag, why: { kind: "unavailable" } }), 1000);
      return [];
    },
  });
  const bus = await client(t, { urls: [url, ...others], discover: false });
  let result: unknown;
  void texts(bus.read(lost, { timeoutMs })).then(
    (entries) => (result = entries),
    (error: ReadError) => (result = error.code),
  );
  for (let poll = 0; poll < 300 && result === undefined; poll++)
    await texts(bus.read(polled)).then(() => sleep(100));
  return result;
}

test("pages of one namespace do not excuse a node that cannot reach another", async (t) => {
  assert.deepEqual(await readBesidePolls(t, [dev.urls[1]!], 60_000), []);
});

test("nor do they keep a read of a committee that is down from timing out", async (t) => {
  assert.equal(await readBesidePolls(t, [], 3000), "unavailable");
});

test("nor one whose token the committee cannot judge, however large they are", async (t) => {
  const [polled, doubted] = [await lot(t), await (await client(t)).create(`${t.name} doubted`)];
  const urls = await gateway(t, {
    request: (request, answer) => {
      if (request.kind !== "query" || request.ns !== doubted) return [request];
      answer({ kind: "declined", tag: request.tag, why: { kind: "busy", retryMs: 251 } });
      return [];
    },
  });
  const bus = await client(t, { urls, discover: false });
  let code: string | undefined;
  const pass = await token(owner, doubted, Date.now() + 600_000);
  bus
    .read(doubted, { token: pass, from: 1, timeoutMs: 3000 })
    .catch((error: ReadError) => (code = error.code));
  for (let poll = 0; poll < 150 && !code; poll++) await texts(bus.read(polled)).then(() => sleep(100));
  assert.equal(code, "busy");
});

/** A gateway that keeps back every request from the first for a charter on, except those that it `stillTakes`. */
function stopsAtCharter(t: TestContext, stillTakes: (request: Request) => boolean): Promise<string> {
  let hasStopped = false;
  return gateway(t, {
    request: (request) => {
      hasStopped ||= request.kind === "query" && request.query.kind === "locate";
      return !hasStopped || stillTakes(request) ? [request] : [];
    },
  });
}

test("a node that freezes between a page and its charter is not given the time that a page may take", async (t) => {
  const [ns, frozen] = [await lot(t), await stopsAtCharter(t, () => false)];
  const bus = await client(t, { urls: [frozen, dev.urls[1]!], discover: false });
  const began = performance.now();
  assert.deepEqual(await texts(bus.read(ns, { from: 1, to: 1 })), []);
  assert.ok(performance.now() - began < 15_000, "it waited for a page that had come");
});

test("pages whose charter does not come time out", async (t) => {
  const ns = await lot(t);
  const urls = await stopsAtCharter(
    t,
    (request) => request.kind !== "query" || request.query.kind === "read",
  );
  const bus = await client(t, { urls, discover: false });
  const read = () =>
    texts(bus.read(ns, { from: 1, to: 1, timeoutMs: 3000 })).catch(({ code }: ReadError) => code);
  const late = sleep(15_000, "late", { ref: false });
  assert.deepEqual(await Promise.race([Promise.all([read(), read()]), late]), ["timeout", "timeout"]);
});

test("a reader of a large app starts its reads in turns, so that no call waits behind them all", async (t) => {
  const names = numbers(3000).map((number) => `crowded ${number}`);
  const args = ["--home", home, "ns", "create", "-", "--app", "crowded", "--timeout", "60s"];
  execFileSync(process.env.KEELWAY_BIN ?? "keelway", args, { input: names.join("\n"), stdio: "pipe" });
  const direct = await client(t);
  const [lots, marker] = [new Set(names.map((name) => direct.namespace(name))), await direct.create(t.name)];
  const asked = new Set<string>();
  let [calling, askedBefore] = [undefined as Promise<unknown> | undefined, Infinity];
  const urls = await gateway(t, {
    request: (request) => {
      if (request.kind === "query" && request.ns === marker) askedBefore = Math.min(askedBefore, asked.size);
      if (request.kind !== "query" || !lots.has(request.ns)) return [request];
      asked.add(request.ns);
      calling ??= bus.head(marker);
      return [];
    },
  });
  const bus = await client(t, { urls, discover: false });
  const resume = [...lots].map((ns) => `${ns}:0`).join("\n");
  const reader = await bus.readApp("crowded", { resume });
  while (!calling) await sleep(10);
  await calling;
  reader.close();
  assert.ok(askedBefore < lots.size, `${askedBefore} reads went first`);
});

test("a write that is larger than all the client's room is told that it is too large", async (t) => {
  const bus = await client(t);
  const written = await bus.write(await bus.create(t.name), new Uint8Array(300 << 20), { timeoutMs: 80_000 });
  assert.equal(written.outcome === "refused" && written.reason, "too_large");
});

test("after a lost node, only the follows that are asked for at once name their cursors", async (t) => {
  const names = numbers(3000).map((number) => `followed ${number}`);
  const args = ["--home", home, "ns", "create", "-", "--timeout", "60s"];
  execFileSync(process.env.KEELWAY_BIN ?? "keelway", args, { input: names.join("\n"), stdio: "pipe" });
  const named = new Set<string>();
  const first = await Wire.to(t, dev.urls[0]!);
  const second = await gateway(t, {
    request: (request) => {
      if (request.kind === "query" && request.query.kind === "fill" && request.query.limit === 0)
        named.add(request.ns);
      return [request];
    },
  });
  const bus = await client(t, { urls: [first.url, second], discover: false });
  const reader = await bus.read(names, { follow: true, from: "next" });
  first.isDown = true;
  first.cut();
  saved(await (await client(t)).write(names.at(-1)!, "bid"));
  for await (const { text } of reader) if (text === "bid") break;
  assert.ok(named.size > 0 && named.size <= 2048, `${named.size} named theirs`);
});

test("the longest lifetime leaves room for a committee whose time trails", async (t) => {
  const bus = await client(t);
  const { id } = await bus.write(await bus.create(t.name), "bid", { lifetimeMs: 300_000 });
  assert.ok(parseInt(id!.slice("auto-".length, "auto-".length + 16), 16) <= Date.now() + 296_000, id);
});
