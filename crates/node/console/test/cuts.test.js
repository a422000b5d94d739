// The console and `keelway status` give one diagnosis of a committee of five whose members are cut off or dead.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { browser, cutOff, home, keelway, kill, start } from "./network.js";

const { address } = await start(5);
const page = await browser.newPage();

/** What `status` says of the first stalled committee, in the page's sentences. */
function diagnosis() {
  const { status, stdout } = spawnSync(process.env.KEELWAY_BIN ?? "keelway", ["--home", home, "status"], {
    encoding: "utf8",
  });
  assert.equal(status, 4, stdout);
  const [, lines = ""] = /^committee \S+ has (no quorum: .*(?:\n {2}.*)*)/m.exec(stdout) ?? assert.fail(stdout);
  const sentence = (/** @type {string} */ line) => `${line.charAt(0).toUpperCase()}${line.slice(1)}.`;
  return lines.split("\n  ").map(sentence).join(" ");
}

/** Waits until the page gives `why`, and compares all that it says with `status`. @param {string} why */
async function agree(why) {
  const shown = page.locator("#stalls p", { hasText: `No quorum: ${why}.` });
  assert.equal(await shown.innerText(), diagnosis());
}

test("with two members cut off and one dead, both name those and blame no other", async () => {
  await page.goto(address);
  for (const node of ["node4", "node5"]) cutOff(node);
  kill("node3");
  await agree("it waits for node3, and the links from node1, node2 to node4, node5 are cut");
});

test("with all running but three cut off, both ask for nothing but the links", async () => {
  keelway(["dev", "start", "node3"]);
  keelway(["ns", "create", "proof of a leader", "--timeout", "60s"]);
  cutOff("node3");
  await agree("the links from node1, node2 to node3, node4, node5 are cut");
  assert.doesNotMatch(await page.locator("#stalls").innerText(), /Start|recover/);
});

test("with three dead, neither speaks of links", async () => {
  for (const node of ["node3", "node4", "node5"]) kill(node);
  await agree("it waits for node3, node4, node5");
});
