// A home for one test file's dev network, and a browser.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { chromium } from "playwright-core";

export const home = mkdtempSync(join(tmpdir(), "keelway-console-"));

/** Returns what the command printed. @type {(args: string[], input?: string | Buffer) => {out: string, err: string}} */
export function keelway(args, input) {
  const { status, stdout, stderr } = spawnSync(process.env.KEELWAY_BIN ?? "keelway", ["--home", home, ...args], {
    input,
    encoding: "utf8",
    maxBuffer: Infinity,
  });
  assert.equal(status, 0, stderr);
  return { out: stdout.trim(), err: stderr };
}
/** @param {string[]} args */
export const json = (...args) => JSON.parse(keelway(["--json", ...args]).out);

/** Returns once the node has ended. @param {string} node */
export function kill(node) {
  const file = join(home, "dev", node, "node.pid");
  process.kill(Number(readFileSync(file, "utf8")), "SIGKILL");
  execFileSync("flock", [file, "true"]);
}

/** Restarts the node so that it serves clients, and no peer reaches it or is reached. @param {string} node */
export function cutOff(node) {
  kill(node);
  const file = join(home, "dev", node, "node.toml");
  const apart = '$1listen = "127.0.0.1:0"\ndial_from = "::1"';
  writeFileSync(file, readFileSync(file, "utf8").replace(/(\[peers][^]*?)listen = .*/, apart));
  keelway(["dev", "start", node]);
}

const BLOCK_PORTS = 64;

/**
 * Starts the network, and gives the console's address and a port that nothing else takes.
 * @param {number} nodes
 */
export async function start(nodes) {
  const printed = keelway(["dev", "--nodes", `${nodes}`, "--detach"]).err;
  // Whoever listens on the first port of a block keeps other networks off it, also while all its nodes are down.
  const port = Number(new URL(json("dev", "status").nodes[0].url).port);
  const first = port - (port % BLOCK_PORTS);
  await once(createServer().listen(first, "127.0.0.1").unref(), "listening");
  const address = /console: (\S+)/.exec(printed)?.[1] ?? assert.fail("no address was printed");
  return { address, sparePort: first + BLOCK_PORTS - 1 };
}

export const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
after(async () => {
  await browser.close();
  keelway(["dev", "stop"]);
  rmSync(home, { recursive: true });
});
