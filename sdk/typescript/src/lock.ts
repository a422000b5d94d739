/**
 * A lock between Node's processes, which have no `flock`.
 *
 * It is a folder. Whoever wants it makes a file there that is named after itself, and holds the lock if it then sees
 * no other. So a kill at any moment leaves nothing whose owner is unknown.
 */

import { mkdir, readdir, rm, rmdir, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { threadId } from "node:worker_threads";
import { backoffMs } from "./pace.js";

/** A claim this old is from before a reboot, or its holder is stuck. */
const LIFE_MS = 30_000;
const ME = `${process.pid}-${threadId}`;

const hasCode = (error: unknown, code: string): boolean => (error as NodeJS.ErrnoException).code === code;

function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch (error) {
    return hasCode(error, "EPERM");
  }
}

/** Whether another's claim stands. One that was left behind is deleted. */
async function stands(folder: string, claim: string): Promise<boolean> {
  const path = join(folder, claim);
  if (isRunning(parseInt(claim)) && Math.abs(Date.now() - (await stat(path)).mtimeMs) < LIFE_MS) return true;
  await rm(path, { force: true });
  return false;
}

async function claim(folder: string): Promise<boolean> {
  try {
    await mkdir(folder, { recursive: true, mode: 0o700 });
    await writeFile(join(folder, ME), "");
    for (const other of await readdir(folder))
      if (other !== ME && (await stands(folder, other))) return false;
    return true;
  } catch (error) {
    // A holder has just deleted its claim, or the folder.
    if (hasCode(error, "ENOENT")) return false;
    throw error;
  }
}

/** One thread must not ask for a lock that it holds. */
export async function withLock(folder: string, work: () => Promise<void>): Promise<void> {
  for (let tries = 0; ; tries++) {
    try {
      if (await claim(folder)) return await work();
    } finally {
      await rm(join(folder, ME), { force: true });
      await rmdir(folder).catch(() => undefined);
    }
    await sleep(backoffMs(Math.min(tries, 2)));
  }
}
