// What an operator looks for when something is wrong, among ten real nodes. The tests run in order.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { browser, home, json, keelway } from "./network.js";

const LONG_NAME = "a-very-long-name".repeat(8);

const address =
  /console: (\S+)/.exec(keelway(["dev", "--nodes", "10", "--members", "3", "--detach"]).err)?.[1] ??
  assert.fail("no address was printed");
/** @type {{name: string, pid: number}[]} */
const nodes = json("dev", "status").nodes;
const [lot, rival] = ["lot", LONG_NAME].map((name) => json("ns", "create", name, "--public").ns);
const page = await browser.newPage();
await page.goto(address);

/** @type {(id: string, text: string | RegExp) => Promise<void>} */
const sees = (id, text) => page.locator(`#${id}`, { hasText: text }).waitFor();
/** @type {(ns: string, entries: number) => void} */
const burst = (ns, entries) => void keelway(["write", ns, "--lines"], "bid\n".repeat(entries));
/** @returns {Promise<import("../page/api.js").Overview>} */
const overview = async () => (await fetch(`${address}overview.json`)).json();

test("a search that was refused is taken, unedited, once the page has seen the name", async () => {
  await sees("committees", "Healthy");
  await page.getByLabel("Namespace ID").fill("late");
  await page.getByRole("button", { name: "Open" }).click();
  assert.match(await page.evaluate("document.getElementById('id').validationMessage"), /no such namespace/);
  const late = json("ns", "create", "late", "--public").ns;
  await page.locator("#hottest").getByRole("link", { name: "late" }).waitFor();
  await page.getByRole("button", { name: "Open" }).click();
  await sees("title", late);
});

test("a namespace's page names its committee, and gives a retention as people do", async () => {
  burst(lot, 50);
  await page.goto(`${address}#${lot}`);
  keelway(["ns", "set", lot, "--max-age", "30d", "--max-size", "10GiB"]);
  await sees("policy", "for 30 days, up to 10 GiB");
  await sees("policy", json("ns", "show", lot).committee);
  await page.getByRole("link", { name: "Network" }).click();
});

test("a lone burst is a dot that can be seen", async () => {
  const lone = json("ns", "create", "lone", "--public").ns;
  const swatch = await page
    .locator("#hottest tr", { hasText: lone.slice(0, 8) })
    .locator(".swatch")
    .getAttribute("class");
  const dot = page.locator(`#hottest circle.${swatch?.split(" ")[1]}`).first();
  // Its two entries may have fallen into two seconds, which make a line.
  await page
    .locator("#hottest tr", { hasText: lone.slice(0, 8) })
    .getByText("–")
    .first()
    .waitFor();
  burst(lone, 1);
  assert.ok(((await dot.boundingBox())?.width ?? 0) >= 7);
});

test("a focused link keeps its target while the ranks swap", async () => {
  await page.locator("#hottest").getByRole("link", { name: "lot" }).focus();
  burst(rival, 500);
  while ((await overview()).series[0]?.id !== rival) await page.waitForResponse(/overview/);
  for (let look = 0; look < 2; look++) await page.waitForResponse(/overview/);
  assert.equal(await page.locator(":focus").getAttribute("href"), `#${lot}`);
});

test("on a phone, a long name leaves the other columns in view", async () => {
  await sees("hottest", LONG_NAME);
  await page.setViewportSize({ width: 375, height: 700 });
  const box = await page.locator("#hottest th").last().boundingBox();
  await page.setViewportSize({ width: 1280, height: 720 });
  assert.ok(box && box.x + box.width <= 375, JSON.stringify(box));
});

test("a committee is found by a namespace's name or ID, and by exactly one node's name", async () => {
  const shown = async (/** @type {string} */ text) => {
    await page.getByLabel("Filter committees").fill(text);
    return page.locator("#committees tbody code").allTextContents();
  };
  for (const text of ["lot", lot, lot.toUpperCase()])
    assert.deepEqual(await shown(text), [json("ns", "show", lot).committee]);
  await sees("committees", /IDs [0-9a-f]…/);
  const own = (await overview()).committees.filter(({ members }) => members.includes("node1"));
  assert.deepEqual(
    await shown("node1"),
    own.map(({ prefix }) => prefix),
  );
  await shown("");
});

test("a stalled namespace is named, with its committee, its members and what to do", async () => {
  const { committee, members } = json("ns", "show", lot);
  const stopped = nodes
    .slice(1)
    .filter(({ name }) => members.includes(name))
    .slice(0, 2);
  await page.goto(`${address}#${lot}`);
  await sees("entries", "bid");
  stopped.forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  const words = [committee, ...members, "keelway node doctor"];
  for (const text of ["is stalled", ...words]) await sees("stall", text);
  await page.waitForResponse((answer) => answer.status() === 503);
  await page.waitForResponse(/overview/);
  await sees("entries", "bid");

  await page.getByRole("link", { name: "Network" }).click();
  for (const text of [committee, ...stopped.map(({ name }) => name), "keelway node doctor"]) await sees("stalls", text);
  await page
    .locator("#hottest tr", { hasText: lot.slice(0, 8) })
    .getByText("stalled")
    .waitFor();
  await page.locator("#stalls").getByRole("link", { name: "lot" }).click();
  await page.reload();
  await sees("stall", "is stalled");

  const command = ["--home", home, "ns", "show", lot, "--timeout", "2s", "--json"];
  const { status, stdout } = spawnSync(process.env.KEELWAY_BIN ?? "keelway", command, { encoding: "utf8" });
  assert.equal(status, 4);
  for (const text of words) assert.ok(stdout.includes(text), stdout);

  stopped.forEach(({ name }) => keelway(["dev", "start", name]));
  await sees("entries", "bid");
  await page.locator("#stall").waitFor({ state: "hidden" });
});
