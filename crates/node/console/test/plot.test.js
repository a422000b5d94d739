// Compares the console's plot with the log, in headless Chromium. The leader's client port is behind a slow proxy.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browser, home, json, keelway, start } from "./network.js";

const { address, sparePort: port } = await start(3);
/** @type {{name: string, url: string, pid: number}[]} */
const [, leader] = json("dev", "status").nodes;
assert.ok(leader);

// The node moves to another port, and the proxy takes the one that the roster lists.
const [listed, config] = [Number(new URL(leader.url).port), join(home, "dev", leader.name, "node.toml")];
let delayMs = 0;
const proxy = createServer((client) => {
  const node = connect(port, "127.0.0.1");
  client.pipe(node);
  node.on("data", (bytes) => setTimeout(() => client.write(bytes), delayMs));
  node.on("close", () => setTimeout(() => client.destroy(), delayMs));
  for (const socket of [client, node]) socket.on("error", () => node.destroy()).unref();
});
after(() => proxy.close());
process.kill(leader.pid, "SIGKILL");
while (json("dev", "status").nodes[1].pid) await sleep(50);
await once(proxy.listen(listed, "127.0.0.1"), "listening");
const settings = readFileSync(config, "utf8");
writeFileSync(config, settings.replace(`listen = "127.0.0.1:${listed}"`, `listen = "127.0.0.1:${port}"`));
keelway(["dev", "start", leader.name]);

const lot = json("ns", "create", "lot", "--public").ns;
const page = await browser.newPage();

/** The lot's entries in each second, by its end. */
function logged() {
  const seconds = new Map();
  for (const line of keelway(["read", lot, "--json"]).out.split("\n")) {
    const end = 1000 * (Math.floor(JSON.parse(line).time / 1000) + 1);
    seconds.set(end, (seconds.get(end) ?? 0) + 1);
  }
  return seconds;
}

/** @returns {Promise<[end: number, entries: number][]>} */
async function plotted() {
  const values = await page.locator("#hottest figure path").first().getAttribute("data-values");
  return (values ?? "").split(" ").map((point) => /** @type {[number, number]} */ (point.split(":").map(Number)));
}

/** Waits until every second from `since` on is drawn as the log has it. @param {number} since */
async function equalsTheLog(since) {
  const expected = [...logged()].filter(([end]) => end > since);
  const drawn = async () => (await plotted()).filter(([end, entries]) => end > since && entries > 0);
  for (let look = 0; look < 150 && String(await drawn()) !== String(expected); look++) await sleep(200);
  assert.deepEqual(await drawn(), expected);
}

/** Returns a time before them, from which every second is theirs. @param {number} count */
async function bursts(count) {
  await sleep(1_100);
  const since = Date.now();
  for (let burst = 1; burst <= count; burst++) {
    keelway(["write", lot, "--lines"], "bid\n".repeat(100 * burst));
    await sleep(370);
  }
  return since;
}

test("a page that has just been opened plots the bursts before it and after it", async () => {
  const { committee } = json("ns", "show", lot);
  const { nodes } = json("dev", "status");
  for (let now; (now = json("ns", "show", lot).leader) !== leader.name; await sleep(200)) {
    const { admin, data } = nodes.find((/** @type {{name: string}} */ { name }) => name === now);
    const authorization = `Bearer ${readFileSync(join(data, "admin.token"), "utf8")}`;
    const body = JSON.stringify({ committee, to: nodes[1].key });
    await fetch(`${admin}/transfer`, {
      method: "POST",
      headers: { "content-type": "application/json", authorization },
      body,
    });
  }
  const since = await bursts(2);
  await page.goto(address);
  await bursts(6);
  await equalsTheLog(since);
});

test("the seconds of a leader that is far away are each drawn once", async () => {
  delayMs = 350;
  await equalsTheLog(await bursts(12));
});

test("the seconds of a leader that hangs are a gap, until it reports them", async () => {
  const { pid } = json("dev", "status").nodes[1];
  const since = await bursts(2);
  process.kill(pid, "SIGSTOP");
  const hungAt = Date.now();
  try {
    await page.locator("#nodes", { hasText: `No answer from ${leader.name}` }).waitFor();
    assert.deepEqual(
      (await plotted()).filter(([end]) => end > hungAt),
      [],
    );
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await equalsTheLog(since);
});

test("a batch that waits out a pause of the followers is drawn", async () => {
  delayMs = 0;
  const since = await bursts(1);
  const { leader: name } = json("ns", "show", lot);
  /** @type {{name: string, pid: number, url: string}[]} */
  const nodes = json("dev", "status").nodes;
  const signal = (/** @type {string} */ signal) =>
    nodes.filter((node) => node.name !== name).forEach(({ pid }) => process.kill(pid, signal));
  const flags = [
    "--home",
    home,
    "--node",
    nodes.find((node) => node.name === name)?.url ?? "",
    "write",
    lot,
    "--lines",
  ];
  const writer = spawn(process.env.KEELWAY_BIN ?? "keelway", flags);
  writer.stdin.write("before\n");
  while (!keelway(["read", lot]).out.includes("before")) await sleep(50);
  signal("SIGSTOP");
  writer.stdin.end("bid\n".repeat(50));
  await sleep(3000);
  signal("SIGCONT");
  await once(writer, "exit");
  await equalsTheLog(since);
});
