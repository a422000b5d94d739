// Drives the console in headless Chromium, against five real nodes. The tests share them, and run in order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browser, json, keelway, start } from "./network.js";

const MARKUP = `<img src=x onerror="document.title='ran'"><script>document.title='ran'</script><b>bold</b>`;
const NAME = "<i>lot</i> & 7";

const { address } = await start(5);
/** @type {{name: string, operator: string, pid: number}[]} */
const nodes = json("dev", "status").nodes;
const lot = json("ns", "create", NAME, "--public").ns;
const vault = json("ns", "create", "secret-name").ns;
keelway(["write", vault, "secret-payload"]);

const page = await browser.newPage();
/** @type {[string[], string[]]} */
const [requests, errors] = [[], []];
page.on("request", (request) => requests.push(request.url()));
page.on("pageerror", (error) => errors.push(error.message));

/** @type {(id: string, text: string | RegExp) => Promise<void>} */
const sees = (id, text) => page.locator(`#${id}`, { hasText: text }).waitFor();

test("it shows every node and a healthy committee", async () => {
  await page.goto(address);
  await sees("figures", "5 of 5");
  await sees("committees", "Healthy");
  for (const { name, operator } of nodes)
    await page.locator("#nodes tr", { hasText: operator }).getByText(name).waitFor();
});

test("it plots hot namespaces, and names only public ones", async () => {
  const writer = setInterval(
    () => [lot, vault].forEach((ns) => keelway(["write", ns, "--lines"], "bid\n".repeat(40))),
    400,
  );
  try {
    await sees("hottest", NAME);
    await sees("hottest", `${vault.slice(0, 8)} private`);
    await page.locator("#hottest figure").last().locator("path[d*=L]").first().waitFor({ state: "attached" });
    const overview = await (await fetch(`${address}overview.json`)).text();
    assert.ok(!overview.includes(vault) && !overview.includes("secret"));
  } finally {
    clearInterval(writer);
  }
});

test("bursts are plotted with the idle seconds between them, and a sleeping namespace keeps its name", async () => {
  const bursty = json("ns", "create", "bursty", "--public").ns;
  const listedNames = async () => {
    /** @type {import("../page/api.js").Overview} */
    const { hottest } = await (await fetch(`${address}overview.json`)).json();
    return hottest.filter(({ id }) => bursty.startsWith(id)).map(({ name }) => name);
  };
  // It is private until its second entry, which may fall in a later second than its first.
  for (let writes = 0; !(await listedNames()).includes("bursty"); writes++) {
    assert.ok(writes < 100, "it is listed by name");
    keelway(["write", bursty, "bid"]);
    await sleep(100);
  }
  /** @type {(string | null)[]} */
  const names = [];
  // The bursts fall in different parts of their seconds, and after an early one the namespace is asleep when reported.
  for (let burst = 0; burst < 3; burst++) {
    keelway(["write", bursty, "--lines"], "bid\n".repeat(300));
    for (let look = 0; look < 33; look++) {
      names.push(...(await listedNames()));
      await sleep(100);
    }
  }
  assert.deepEqual(new Set(names), new Set(["bursty"]));
  const swatch = await page.locator("#hottest tr", { hasText: "bursty" }).locator(".swatch").getAttribute("class");
  const line = page
    .locator("#hottest figure")
    .first()
    .locator(`path.${swatch?.split(" ")[1]}`);
  const heights = [...((await line.getAttribute("d")) ?? "").matchAll(/ ([\d.]+)/g)].map(([, y]) => Number(y));
  assert.match(heights.map((y) => (y === 100 ? "_" : "^")).join(""), /\^_+\^/);
});

test("a namespace that has gone quiet is found by its name or the start of its ID", async () => {
  const open = async (/** @type {string} */ text) => {
    await page.getByLabel("Namespace ID").fill(text);
    await page.getByRole("button", { name: "Open" }).click();
  };
  for (const text of [NAME, lot.slice(0, 8)]) {
    await open(text);
    await sees("title", lot);
    await page.getByRole("link", { name: "Network" }).click();
    await page.locator("#network:focus").waitFor();
  }
  await open("secret-name");
  assert.match(await page.evaluate("document.getElementById('id').validationMessage"), /keelway ns show/);
});

test("names and payloads stay text", async () => {
  await page.getByRole("link", { name: NAME }).click();
  await sees("policy", "Anybody");
  keelway(["write", lot, MARKUP]);
  keelway(["write", lot, "pay \u202e001"]);
  keelway(["write", lot], Buffer.from([0xff, 0xfe]));
  for (const text of [MARKUP, "pay \\u{202e}001", "Base64: //4="]) await sees("entries", text);
  assert.equal(await page.locator("h1").textContent(), NAME);
  assert.equal(await page.locator("#namespace :is(img, script, b, h1 i)").count(), 0);
  assert.equal(await page.title(), "Keelway console");
});

test("a phone shows a payload across its whole width", async () => {
  await page.setViewportSize({ width: 375, height: 700 });
  const box = await page.locator("td.payload").first().boundingBox();
  await page.setViewportSize({ width: 1280, height: 720 });
  assert.ok(box && box.width > 300 && box.x + box.width <= 375, JSON.stringify(box));
});

test("it pages back to entry 1, and follows a revocation", async () => {
  await page.getByRole("link", { name: "First" }).click();
  await sees("entries", "owned by");
  assert.equal(await page.locator(":focus").textContent(), "First");
  await page.getByRole("link", { name: "Follow" }).click();
  keelway(["key", "new", "alice"]);
  keelway(["grant", lot, "alice"]);
  await sees("policy", `revoked at ${json("revoke", lot, "alice").seq}`);
});

test("a revocation in a busy namespace is shown while the flood goes on", async () => {
  keelway(["key", "new", "bob"]);
  keelway(["grant", lot, "bob"]);
  await page.getByRole("link", { name: "First" }).click();
  const row = page.locator("#policy tr", { hasText: keelway(["key", "show", "bob"]).out.slice(0, 32) });
  await row.getByText("writer").waitFor();
  // With the page's clock stopped, no cached policy grows old.
  await page.clock.setFixedTime(Date.now());
  const { seq } = json("revoke", lot, "bob");
  keelway(["write", lot, "--lines"], "bid\n".repeat(200));
  await row.getByText(`revoked at ${seq}`).waitFor();
  await page.clock.setSystemTime(Date.now());
});

test("a private namespace needs a reader's token", async () => {
  const unlock = async (/** @type {string} */ token) => {
    await page.getByLabel("Reader's token").fill(token);
    await page.getByRole("button", { name: "Read" }).click();
  };
  await page.getByLabel("Namespace ID").fill(` ${vault.toUpperCase()} `);
  await page.getByRole("button", { name: "Open" }).click();
  await sees("locked", "is private");
  await unlock("not ä token");
  await sees("locked", "not a token");
  await unlock(keelway(["token", vault, "--key", "alice"]).out);
  await sees("locked", "does not let you read");
  assert.ok(!(await page.content()).includes("secret"));
  assert.equal((await fetch(new URL(`/v1/ns/${vault}/policy`, address))).status, 403);

  const token = keelway(["token", vault]).out;
  await unlock(token);
  await sees("title", "secret-name");
  await page.getByRole("link", { name: "First" }).click();
  await sees("entries", "secret-payload");
  assert.ok(!requests.some((url) => url.includes(token)));
  await page.goto(`${address}#${"0".repeat(64)}`);
  await sees("policy", "no namespace");
  assert.ok(!(await page.content()).includes("secret"));
});

test("a namespace's page marks its leader and a frozen member, and the page says when its own node hangs", async () => {
  await page.goto(`${address}#${lot}`);
  const { members, leader } = json("ns", "show", lot);
  await sees("policy", `${leader} leads`);
  const [serving, ...others] = nodes;
  const member = others.find(({ name }) => name !== leader && members.includes(name));
  assert.ok(serving && member);
  /** @type {(pid: number, check: () => Promise<void>) => Promise<void>} */
  const whileFrozen = (pid, check) => (
    process.kill(pid, "SIGSTOP"),
    check().finally(() => process.kill(pid, "SIGCONT"))
  );
  await whileFrozen(member.pid, () => sees("policy", `${member.name} does not answer`));

  let abandoned = 0;
  page.on("requestfailed", () => abandoned++);
  await whileFrozen(serving.pid, () => sees("lost", "does not answer"));
  assert.equal(abandoned, 0, "the page spoke up only once a request had timed out");
  await page.locator("#lost").waitFor({ state: "hidden" });
  await page.goto(`${address}#`);
  await sees("committees", "Healthy");
  await sees("figures", "5 of 5");
  await page.goto(`${address}#${lot}`);
});

test("it says who lacks a quorum, and whom it waits for", async () => {
  await page.getByRole("link", { name: "Network" }).click();
  const [serving, ...others] = nodes;
  const [first, ...rest] = others.slice(1);
  assert.ok(serving && first);
  process.kill(first.pid, "SIGKILL");
  await sees("committees", "Degraded");
  await sees("nodes", `No answer from ${first.name}.`);
  rest.forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  await sees("committees", "No quorum");
  await sees("committees", `it waits for ${[first, ...rest].map(({ name }) => name).join(", ")}.`);
  [first, ...rest].forEach(({ name }) => keelway(["dev", "start", name]));
  await sees("committees", "Healthy");

  process.kill(serving.pid, "SIGKILL");
  await sees("lost", "does not answer");
});

test("it loaded nothing from elsewhere, and threw nothing", () => {
  assert.deepEqual(new Set(requests.map((url) => new URL(url).origin)), new Set([new URL(address).origin]));
  assert.deepEqual(errors, []);
});
