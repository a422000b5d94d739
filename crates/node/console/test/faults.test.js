// The console says only what is true while things change or fail, among three real nodes. The tests run in order.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { browser, cutOff, json, keelway, kill, start } from "./network.js";

const { address } = await start(3);
const page = await browser.newPage();

/** @type {(id: string, text: string | RegExp) => Promise<void>} */
const sees = (id, text) => page.locator(`#${id}`, { hasText: text }).waitFor();
/** @type {(ns: string, entries: number) => void} */
const burst = (ns, entries) => void keelway(["write", ns, "--lines"], "bid\n".repeat(entries));
/** @type {(name: string) => string} */
const create = (name) => json("ns", "create", name, "--public").ns;
/** @param {string} name */
async function picture(name) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
}

test("a page follows a retention's floor and a revocation, with keys as the command line prints them", async () => {
  const [feed, key] = [create("feed"), keelway(["key", "new", "alice"]).out];
  keelway(["grant", feed, "alice"]);
  // The floor always rises between the policy's answer and the read, as on a busy namespace.
  await page.route(`**/${feed}/policy`, async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), first_seq: 1 } }),
  );
  await page.goto(`${address}#${feed}`);
  const row = page.locator("#policy tr", { has: page.getByTitle(key) });
  await row.getByText("writer").waitFor();
  burst(feed, 5);
  const trimmed = page.waitForResponse((answer) => answer.status() === 410);
  keelway(["ns", "set", feed, "--max-age", "1s"]);
  await trimmed;
  await row.getByText(`revoked at ${json("revoke", feed, "alice").seq}`).waitFor();
  await sees("policy", "from entry");
  await page.unrouteAll({ behavior: "wait" });
});

test("a page gives the limits and the soft close, and follows an extension", async () => {
  const lot = create("soft");
  keelway(["ns", "set", lot, "--close-at", "10m", "--extend", "1h", "--per-key", "5/s", "--max-payload", "1KB"]);
  await page.goto(`${address}#${lot}`);
  await sees("policy", "1,000 bytes a write; 5 writes a key in 1 second");
  await sees("policy", "keeps it open for 3,600 seconds");
  // With the page's date stopped, no cached policy grows old.
  await page.evaluate("Date.now = ((now) => () => now)(Date.now()); null");
  burst(lot, 1);
  await sees("policy", json("ns", "policy", lot).closes_at);
  await picture("limits");
  await page.reload();
});

test("a locked page looks again, and gives the settings for batches and withdrawals", async () => {
  const lot = json("ns", "create", "locked").ns;
  await page.goto(`${address}#${lot}`);
  await sees("locked", "is private");
  keelway(["ns", "set", lot, "--public"]);
  await sees("policy", /Atomic batchesNot taken.*By owners and admins only/);
  keelway(["ns", "set", lot, "--batches", "--withdrawals"]);
  await sees("policy", /Atomic batchesTaken.*Keys may leave/);
});

test("a close or a deletion gives its own time, and each key has one form", async () => {
  for (const verb of ["close", "delete"]) {
    const lot = create(verb);
    keelway(["ns", "set", lot, "--close-at", "7d"]);
    await page.goto(`${address}#${lot}`);
    const [owner] = json("ns", "policy", lot).owners;
    await sees("entries", /owned by kw1\w{8}…/);
    assert.ok(!(await page.locator("#namespace").innerText()).includes(owner.slice(0, 8)));
    const before = Date.now();
    keelway(["ns", verb, lot]);
    const { closes_at } = json("ns", "policy", lot);
    assert.ok(Math.abs(Date.parse(closes_at) - before) < 3_600_000, closes_at);
    await sees("policy", `Closed at ${closes_at}`);
  }
});

test("a frozen or shut namespace is called so", async () => {
  const lot = create("recovered");
  for (const state of ["frozen", "shut"]) {
    await page.route(`**/${lot}/policy`, async (route) => {
      const policy = await (await route.fetch()).json();
      assert.equal(policy[state], false);
      await route.fulfill({ json: { ...policy, [state]: true } });
    });
    await page.goto(`${address}#${lot}`);
    await page.reload();
    await sees("policy", `${state} after a recovery`);
    await page.unrouteAll({ behavior: "wait" });
  }
});

test("a namespace that is made private is listed once, with no name", async () => {
  const shy = create("shy");
  await page.goto(`${address}#`);
  burst(shy, 100);
  await sees("hottest", "shy");
  keelway(["ns", "set", shy, "--public=false"]);
  burst(shy, 100);
  await sees("hottest", `${shy.slice(0, 8)} private`);
  assert.equal(await page.locator("#hottest tr", { hasText: shy.slice(0, 8) }).count(), 1);
  assert.ok(!(await (await fetch(`${address}overview.json`)).text()).includes(shy));
});

test("on a phone, a long name leaves the other columns in view", async () => {
  const name = "averylongname".repeat(10);
  burst(create(name), 200);
  await sees("hottest", name);
  await page.setViewportSize({ width: 375, height: 1000 });
  const box = await page.locator("#hottest th").last().boundingBox();
  await picture("long-name");
  await page.setViewportSize({ width: 1280, height: 720 });
  assert.ok(box && box.x + box.width <= 375, JSON.stringify(box));
});

test("a stalled namespace is named with its cure, and its page keeps what it had read, marked as old", async () => {
  const lot = create("lot");
  burst(lot, 5);
  await page.goto(`${address}#${lot}`);
  await sees("entries", "bid");
  for (const node of ["node2", "node3"]) kill(node);
  try {
    const failed = page.waitForResponse((answer) => answer.status() === 503);
    for (const text of ["is stalled", "node2, node3", "Start them", "read earlier"]) await sees("stall", text);
    await failed;
    await page.waitForResponse(/overview/);
    await sees("entries.stale", "bid");
    await picture("stalled-namespace");
    await page.getByRole("link", { name: "Network" }).click();
    await sees("stalls", "Start them");
    await picture("stalled-network");
    await page.locator("#stalls").getByRole("link", { name: "lot" }).click();
    await page.reload();
    await sees("stall", "is stalled");
  } finally {
    for (const node of ["node2", "node3"]) keelway(["dev", "start", node]);
  }
  await sees("entries:not(.stale)", "bid");
  await page.locator("#stall").waitFor({ state: "hidden" });
});

test("it warns of a member that answers and stores nothing", async () => {
  cutOff("node3");
  await page.goto(`${address}#`);
  await sees("warnings", /node3 answers, but/);
  await sees("committees", "Degraded");
  burst(create("unstored"), 1);
  await sees("warnings", "node3 answers, but does not store its leader's batches");
  await sees("committees", "Degraded");
});
