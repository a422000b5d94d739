/** The real page in headless Chromium, against real nodes. SCREENSHOTS names a folder for pictures of it. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, type TestContext } from "node:test";
import { connect, Key, saved } from "keelway";
import { chromium, type Page } from "playwright-core";
import which from "which";
import { conduct, hammer, openLot } from "../src/auctioneer.js";
import { fetchVenue } from "../src/bidder.js";
import { type Node, startDevnet } from "../src/devnet.js";
import { openHouse } from "../src/house.js";
import { dollars, parseBid } from "../src/rules.js";
import { serve } from "../src/server.js";
import { test } from "./limited.js";

/** The first byte of a request for the newest entry. */
const NEWEST = 7;
const BLOCK_PORTS = 64;
const MARKUP = "<img src=x onerror=alert(1)><b>Bidder";

const { options, nodes, keelway } = await startDevnet(7);
const auditor = await connect(options);
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? (await which("chromium")),
  args: ["--disable-gpu", "--disable-quic"],
});
after(() => (auditor.close(), browser.close()));

async function open(t: TestContext) {
  const house = await openHouse(options, 600, 0);
  t.after(() =>
    house
      .hammer()
      .then(() => house.result)
      .finally(house.close),
  );
  return house;
}

/** A person with a browser profile, and so a key, of their own, unless this is a new tab `beside` another. */
async function visit(t: TestContext, url: string, name: string, beside?: Page): Promise<Page> {
  const profile = beside?.context() ?? (await browser.newContext({ viewport: { width: 900, height: 720 } }));
  const page = await profile.newPage();
  const troubles: unknown[] = [];
  page
    .on("pageerror", (error) => troubles.push(error))
    .on("dialog", (dialog) => troubles.push(dialog.message()));
  t.after(() => page.close().then(() => assert.deepEqual(troubles, [])));
  await page.goto(url);
  await page.getByLabel("Your name").fill(name);
  return page;
}

async function bid(page: Page, amount: number): Promise<void> {
  await page.getByLabel("Your bid").fill(String(amount));
  await page.getByRole("button", { name: `Bid ${dollars(amount)}` }).click();
}

/** The number that the page shows for one of its own bids, once it does. */
async function numberOf(page: Page, amount: number): Promise<number> {
  const row = page.locator("#mine li", { hasText: dollars(amount) }).getByText("Saved as number");
  return Number(/\d+/.exec(await row.innerText()));
}

async function loggedBids(ns: string): Promise<[number, number | undefined][]> {
  const bids: [number, number | undefined][] = [];
  for await (const entry of await auditor.read(ns))
    if (entry.kind === "data") bids.push([entry.seq, parseBid(entry.text)?.amount]);
  return bids;
}

async function picture(page: Page, name: string): Promise<void> {
  if (process.env.SCREENSHOTS)
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
}

test("a late bid extends the lot, and the page shows the new time and then the close", async (t) => {
  const house = await openHouse(options, 120, 0, 500);
  t.after(house.close);
  const page = await visit(t, house.url, "Bidder A");
  await bid(page, 450);
  await page.locator("#clock", { hasText: /^[78]:\d\d left/ }).waitFor();
  saved(await auditor.set(house.room.bids, { closeAt: auditor.time() }));
  await bid(page, 500);
  await numberOf(page, 500);
  saved(await auditor.set(house.room.bids, { extendMs: 1000 }));
  await page.locator("#clock", { hasText: "Closed" }).waitFor();
  assert.equal((await house.result).leads[0]?.amount, 500);
});

test("the page asks for the newest price only, and shows the sale once the lot has closed by itself", async (t) => {
  const house = await openHouse(options, 600, 0);
  t.after(house.close);
  const page = await visit(t, house.url, "Bidder A");
  // The page comes back to a price that has a grant after it.
  for (let amount = 400; amount < 550; amount += 10)
    saved(await auditor.write(house.room.bids, JSON.stringify({ name: "Rival", amount })));
  await page.locator("#price", { hasText: dollars(540) }).waitFor();
  saved(await auditor.grant(house.room.prices, (await Key.generate()).public, { role: "reader" }));
  const asked: unknown[] = [];
  page.on("websocket", (socket) => socket.on("framesent", ({ payload }) => asked.push(payload[0])));
  await page.reload();
  await page.locator("#price", { hasText: dollars(540) }).waitFor();

  await page.getByLabel("Your name").fill("Bidder A");
  await bid(page, 600);
  await numberOf(page, 600);
  saved(await auditor.set(house.room.bids, { closeAt: auditor.time() + 1000 }));
  await page.getByText("You won").waitFor();
  assert.deepEqual(await Promise.all(["#caption", "#price"].map((id) => page.innerText(id))), [
    "Sold for",
    "$600",
  ]);
  assert.equal((await house.result).leads[0]?.amount, 600);
  assert.ok(asked.includes(NEWEST));
});

test("a bid that is on its way survives a reload, with a wrong clock, and counts once", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  await picture(page, "opening");
  let isSwallowing = false;
  await page.routeWebSocket(/socket/, (socket) => {
    const node = socket.connectToServer();
    node.onMessage((message) => isSwallowing || socket.send(message));
  });
  await page.clock.setSystemTime(Date.now() - 3_600_000);
  await page.reload();
  await page.getByLabel("Your name").fill("Bidder A");
  await bid(page, 450);
  const first = await numberOf(page, 450);
  isSwallowing = true;
  await bid(page, 500);
  for await (const { text } of await auditor.read(house.room.bids, { follow: true }))
    if (text.includes("500")) break;
  assert.equal(await page.locator("#mine bdi").first().innerText(), "Sending…");
  await page.goto("about:blank");
  isSwallowing = false;
  await page.goto(house.url);
  assert.deepEqual(
    [
      [first, 450],
      [await numberOf(page, 500), 500],
    ],
    await loggedBids(house.room.bids),
  );
  await page.getByText("You lead.").waitFor();
});

test("the amount that was typed stays when the price moves, and is not sent once it is too low", async (t) => {
  const house = await open(t);
  const [page, rival] = await Promise.all([visit(t, house.url, "Bidder A"), visit(t, house.url, "Bidder B")]);
  await page.getByLabel("Your bid").fill("700");
  await page.getByLabel("Your name").focus();
  await bid(rival, 50_000);
  await page.locator("#price", { hasText: "$50,000" }).waitFor();
  assert.equal(await page.getByLabel("Your bid").inputValue(), "700");
  await page.getByRole("button").click();
  await bid(page, 60_000);
  assert.deepEqual(
    [
      [await numberOf(rival, 50_000), 50_000],
      [await numberOf(page, 60_000), 60_000],
    ],
    await loggedBids(house.room.bids),
  );
  assert.equal(await page.locator("#mine li").count(), 1);
});

test("a double click bids once, however slow it is, and the button keeps the focus", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  await page.getByLabel("Your bid").fill("450");
  await page.getByRole("button").dblclick();
  const first = await numberOf(page, 450);
  await page.getByText("You lead.").waitFor();
  await page.getByRole("button").click();
  await bid(page, 500);
  assert.deepEqual(
    [
      [first, 450],
      [await numberOf(page, 500), 500],
    ],
    await loggedBids(house.room.bids),
  );
  assert.equal(await page.locator("button:focus").count(), 1);
});

test("two tabs share one history, and the same bid from both counts once", async (t) => {
  const house = await open(t);
  const left = await visit(t, house.url, "Bidder A");
  const right = await visit(t, house.url, "Bidder A again", left);
  const tabs = [left, right];
  await bid(left, 450);
  await numberOf(left, 450);
  await bid(right, 500);
  await numberOf(right, 500);
  for (const tab of tabs) await tab.getByLabel("Your bid").fill("600");
  await Promise.all(tabs.map((tab) => tab.locator("form").dispatchEvent("submit")));
  for (const tab of tabs) await tab.locator("#latest", { hasText: "$600: Saved" }).waitFor();
  await right.reload();
  const logged = await loggedBids(house.room.bids);
  for (const tab of tabs) {
    const shown = [450, 500, 600].map(async (amount) => [await numberOf(tab, amount), amount]);
    assert.deepEqual(await Promise.all(shown), logged);
  }
});

test("a second tab bids under the first one's name, and says so", async (t) => {
  const house = await open(t);
  const left = await visit(t, house.url, "Bidder A");
  const right = await visit(t, house.url, "Bidder B", left);
  const amounts = [450, 500, 550, 600, 650, 700, 750];
  for (const [at, amount] of amounts.entries()) {
    await bid(at % 2 ? right : left, amount);
    await numberOf(at % 2 ? left : right, amount);
  }
  assert.equal(await right.getByLabel("Your name").inputValue(), "Bidder A");
  assert.equal(await right.locator("#mine li").count(), amounts.length);
  await house.hammer();
  assert.deepEqual(new Set((await house.result).leads.map(({ name }) => name)), new Set(["Bidder A"]));
  for (const tab of [left, right]) await tab.getByText("You won, as \u2068Bidder A").waitFor();
});

test("a higher bid that misses the step is told so, and is not called beaten", async (t) => {
  const house = await open(t);
  const [page, rival] = await Promise.all([visit(t, house.url, "Bidder A"), visit(t, house.url, "Bidder B")]);
  await bid(rival, 800);
  await numberOf(rival, 800);
  await page.getByLabel("Your bid").fill("809");
  await page.locator("form").dispatchEvent("submit");
  await page.locator("#latest", { hasText: "but less than $10 above $800" }).waitFor();
  assert.match(await page.locator("#standing").innerText(), /Bidder B. le/);
});

test("a first bid survives a reload during its sign-up, and another tab sees it on its way", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  const other = await visit(t, house.url, "Bidder A", page);
  await page.route("**/signup", () => {}, { times: 1 });
  await Promise.all([page.waitForRequest("**/signup"), bid(page, 450)]);
  await other.locator("#mine li", { hasText: "Sending…" }).waitFor();
  await page.reload();
  assert.deepEqual([[await numberOf(page, 450), 450]], await loggedBids(house.room.bids));
});

test("a sign-up that hangs ends, the wheel leaves the amount alone, and a name hides nothing", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder\u202e A");
  assert.equal(await page.locator("#name:invalid").count(), 1);
  await page.getByLabel("Your name").fill("Bidder A");
  await page.getByLabel("Your bid").fill("450");
  await page.getByLabel("Your bid").hover();
  await page.mouse.wheel(0, -100);
  await page.locator("#amount:not(:focus)").waitFor();
  await page.route("**/signup", () => {});
  await page.getByRole("button", { name: "Bid $450" }).click();
  await page.locator("#latest", { hasText: "$450: Not sent" }).waitFor();
});

test("another tab finishes the bid of one that was closed", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  const other = await visit(t, house.url, "Bidder B", page);
  await page.route("**/signup", () => {});
  await bid(page, 450);
  await other.locator("#mine li", { hasText: "Sending…" }).waitFor();
  await page.close();
  assert.deepEqual([[await numberOf(other, 450), 450]], await loggedBids(house.room.bids));
  await other.locator("#leads", { hasText: "Bidder A (you)" }).waitFor();
});

test("a bid that is over the rate is sent again until its fate is known", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  saved(await auditor.set(house.room.bids, { writesPerKey: { amount: 1, perMs: 3000 } }));
  const shown = [];
  for (const amount of [450, 500, 550]) {
    await bid(page, amount);
    shown.push([await numberOf(page, amount), amount]);
  }
  assert.deepEqual(shown, await loggedBids(house.room.bids));
});

test("while the auctioneer is down, the page does not vouch for the price", async (t) => {
  const lot = { title: "Lot", description: "", opening: 400, step: 10, closesAt: auditor.time() + 600_000 };
  const inviter = await Key.generate();
  const room = await openLot(auditor, "unattended", lot, inviter.public);
  const venue = { urls: [options.urls].flat(), network: options.network, ...room };
  const server = await serve(venue, inviter, () => auditor.time(), 0);
  t.after(server.close);
  const page = await visit(t, server.url, "Bidder A");
  await bid(page, 450);
  await page.getByText("Delayed").waitFor();
  await page.getByText("That may have changed").waitFor();
  const result = conduct(auditor, room);
  await page.getByText("You lead.").waitFor();
  await hammer(auditor, room);
  await result;
});

test("with no majority the page says so, and one that is reloaded then comes back", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  const gateway = await page.locator("#connection", { hasText: "Connected" }).innerText();
  const others = nodes.filter(({ url }) => !gateway.endsWith(new URL(url).host)).slice(0, 4);
  const signal = (name: string) => others.forEach(({ pid }) => process.kill(pid, name));
  const venue = await fetchVenue(house.url);
  const urls = venue.urls.filter((url) => gateway.endsWith(new URL(url).host));
  await page.route("**/venue", (route) => route.fulfill({ json: { ...venue, urls } }));
  signal("SIGSTOP");
  try {
    await page.getByText("A bid lapses after 30 seconds, and the clock runs on").waitFor();
    await page.getByText("That may have changed").waitFor();
    await picture(page, "stalled");
    await page.addInitScript(`new MutationObserver(() => {
      window.wasGreen ||= document.querySelector("#connection.good") !== null;
    }).observe(document, { subtree: true, childList: true })`);
    await page.clock.install();
    await page.reload();
    await page.getByText("Stalled").waitFor();
    await page.getByText("The lot appears here").waitFor();
    assert.equal(await page.evaluate("window.wasGreen"), false);
    await picture(page, "reloaded");
    // Past the time-out of the first read.
    await page.clock.runFor(40_000);
  } finally {
    signal("SIGCONT");
  }
  await page.getByText("Connected").waitFor();
  await page.getByText("Opening price").waitFor();
});

/** Keeps what a page sends from the nodes while `isCut` is set, from its next load on. */
async function cuttable(page: Page): Promise<{ isCut: boolean }> {
  const link = { isCut: false };
  await page.routeWebSocket(/socket/, (socket) => {
    const node = socket.connectToServer();
    socket.onMessage((message) => link.isCut || node.send(message));
  });
  await page.reload();
  return link;
}

test("a bid whose time ran out is not placed on the next visit, and is shown meanwhile", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  const link = await cuttable(page);
  await page.getByLabel("Your name").fill("Bidder A");
  await bid(page, 450);
  const first = await numberOf(page, 450);
  link.isCut = true;
  await bid(page, 500);
  await page.locator("#mine").getByText("Asking whether it arrived in time").waitFor({ timeout: 60_000 });
  await page.reload();
  assert.equal(await numberOf(page, 450), first);
  await page.locator("#mine li", { hasText: "$500" }).waitFor();
  link.isCut = false;
  await page.reload();
  await page.locator("#mine li", { hasText: "$500" }).getByText("not accepted in time").waitFor();
  assert.deepEqual(await loggedBids(house.room.bids), [[first, 450]]);
  await bid(page, 500);
  await numberOf(page, 500);
});

test("a bid that lapsed before the close is not told that it came after it", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  const link = await cuttable(page);
  await page.getByLabel("Your name").fill("Bidder A");
  await bid(page, 450);
  await numberOf(page, 450);
  link.isCut = true;
  await bid(page, 500);
  await page.locator("#mine").getByText("Asking whether it arrived in time").waitFor({ timeout: 60_000 });
  await house.hammer();
  link.isCut = false;
  await page.reload();
  const fate = page.locator("#mine li", { hasText: "$500" }).locator(".bad");
  assert.equal(await fate.innerText(), "Not placed: it was not accepted in time, and the lot is now closed");
});

test("a bidder whose right is withdrawn is told so, and not to try again", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  await bid(page, 450);
  const from = await numberOf(page, 450);
  for await (const { signer } of await auditor.read(house.room.bids, { from, to: from }))
    await auditor.app(house.room.app).withdraw(signer);
  await bid(page, 500);
  const fate = page.locator("#latest.bad");
  assert.equal(await fate.innerText(), "$500: Not placed: the house has withdrawn your right to bid");
});

test("a page that is reloaded while all nodes are down goes on once they are back", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  await bid(page, 450);
  await numberOf(page, 450);
  // Whoever listens on the first port of a block keeps other networks off it while all its nodes are down.
  const port = Number(new URL(nodes[0]!.url).port);
  const claim = createServer().listen(port - (port % BLOCK_PORTS), "127.0.0.1");
  t.after(() => claim.close());
  await once(claim, "listening");
  keelway("dev", "stop");
  try {
    await bid(page, 500);
    await page.clock.install();
    await page.reload();
    await page.getByText("Not known until a node answers").waitFor();
    const gaveUp = page.waitForEvent("console", (message) => message.text().includes("cannot connect"));
    await page.clock.fastForward(40_000);
    await gaveUp;
  } finally {
    keelway("dev", "--detach");
    Object.assign(nodes, (JSON.parse(keelway("dev", "status", "--json")) as { nodes: Node[] }).nodes);
  }
  await page.locator("#connection", { hasText: "Connected" }).waitFor();
  const row = page.locator("#mine li", { hasText: "$500" });
  const isSaved = /Saved/.test(
    await row.getByText(/Saved|not accepted in time/).innerText({ timeout: 60_000 }),
  );
  assert.equal((await loggedBids(house.room.bids)).length, isSaved ? 2 : 1);
});

test("a bid that was sent is not called unsent when a later sign-up fails", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  let isDeaf = false;
  await page.routeWebSocket(/socket/, (socket) => {
    socket.connectToServer().onMessage((message) => isDeaf || socket.send(message));
  });
  await page.reload();
  await page.getByLabel("Your name").fill("Bidder A");
  const other = await visit(t, house.url, "Bidder A", page);
  await other.route("**/signup", (route) => route.fulfill({ status: 503 }));
  isDeaf = true;
  await bid(page, 450);
  for await (const { kind } of await auditor.read(house.room.bids, { follow: true }))
    if (kind === "data") break;
  await page.close();
  await other
    .locator("#mine")
    .getByText(/Saved|Not sent/)
    .waitFor();
  assert.match(await other.locator("#mine").innerText(), /Saved/);
});

test("on a phone, a bid that fails says so without scrolling", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  await page.setViewportSize({ width: 375, height: 600 });
  await page.route("**/signup", (route) => route.fulfill({ status: 429 }));
  await bid(page, 450);
  const { y, height } = (await page.getByText("Not sent").first().boundingBox())!;
  await picture(page, "failed");
  assert.doesNotMatch(await page.locator("#latest").innerText(), /429/);
  assert.ok(y >= 0 && y + height <= 600, `the failure is shown at ${y}`);
});

test("the page asks the browser to keep its key", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  await page.addInitScript("navigator.storage.persist = async () => (window.hasAsked = true)");
  await page.reload();
  await page.getByLabel("Your name").waitFor();
  assert.equal(await page.evaluate("window.hasAsked"), true);
});

test("a URL that the browser refuses at once, as it does ws:// on an HTTPS page, is passed over", async (t) => {
  const house = await open(t);
  const page = await visit(t, house.url, "Bidder A");
  await page.addInitScript(`
    let refused;
    window.WebSocket = class extends WebSocket {
      constructor(url) {
        if (url === (refused ??= url)) throw new DOMException("insecure", "SecurityError");
        super(url);
      }
    };`);
  await page.reload();
  await page.getByLabel("Your name").fill("Bidder A");
  await bid(page, 450);
  assert.deepEqual([[await numberOf(page, 450), 450]], await loggedBids(house.room.bids));
});

test("two bidders see one result though the leader and their gateways are killed", async (t) => {
  const house = await open(t);
  const pages = await Promise.all([visit(t, house.url, "Bidder A"), visit(t, house.url, MARKUP)]);
  const shown: [number, number][] = [];
  const round = async (amount: number, meanwhile = () => {}) => {
    await Promise.all(pages.map((page) => page.getByLabel("Your bid").fill(String(amount))));
    // Both click at one instant, so that neither page has yet heard of the other's bid.
    const forms = await Promise.all(pages.map((page) => page.locator("form").elementHandle()));
    const clicks = Promise.all(forms.map((form) => form.dispatchEvent("submit")));
    meanwhile();
    await clicks;
    for (const page of pages) shown.push([await numberOf(page, amount), amount]);
  };

  await round(500);
  const hosts = await Promise.all(
    pages.map(async (page) => (await page.locator("#connection").innerText()).split(" ").at(-1)),
  );
  const { leader } = await auditor.locate(house.room.bids);
  const doomed = nodes.filter(({ name, url }) => name === leader!.name || hosts.includes(new URL(url).host));
  assert.equal(doomed.length, new Set([...hosts, new URL(leader!.url).host]).size);
  await round(600, () => doomed.forEach(({ pid }) => process.kill(pid, "SIGKILL")));
  await round(700);
  await bid(pages[1], 800);
  shown.push([await numberOf(pages[1], 800), 800]);
  await pages[0].getByText("You are outbid").waitFor();
  await pages[0].setViewportSize({ width: 375, height: 720 });
  await picture(pages[0], "phone");
  await house.hammer();

  for (const page of pages) await page.getByText("Sold for").waitFor();
  const texts = (selector: string) => Promise.all(pages.map((page) => page.locator(selector).innerText()));
  assert.deepEqual(await texts("#price"), ["$800", "$800"]);
  assert.deepEqual(await texts("#count"), ["7 bids in all", "7 bids in all"]);
  assert.deepEqual(await texts("#standing"), [
    `\u2068${MARKUP}\u2069 won.`,
    `You won, as \u2068${MARKUP}\u2069.`,
  ]);
  const [first, second] = (await texts("#leads")).map((text) => text.replaceAll(" (you)", ""));
  assert.equal(first, second);
  assert.deepEqual(
    await loggedBids(house.room.bids),
    shown.sort(([a], [b]) => a - b),
  );
  for (const page of pages) assert.equal(await page.locator("img, b").count(), 0);
  await pages[1].emulateMedia({ colorScheme: "dark" });
  await picture(pages[1], "sold");
});
