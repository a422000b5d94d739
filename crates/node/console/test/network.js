// A home for one test file's dev network, and a browser.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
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

export const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
after(async () => {
  await browser.close();
  keelway(["dev", "stop"]);
  rmSync(home, { recursive: true });
});
