/**
 * A lock between Node's processes, which have no `flock`.
 *
 * It is a folder. Whoever wants it makes a claim there that is named after itself, and holds the lock if it then sees
 * no other. So a kill at any moment leaves nothing whose owner is unknown. Another container's processes cannot be
 * seen, so a holder also keeps its claim's time fresh.
 *
 * A holder that is only frozen looks dead too. So a claim is a folder, from which its holder renames what it has
 * written into place. Once another has deleted the claim, that fails, and the holder starts again.
 */

import { createHash } from "node:crypto";
import { readlinkSync, utimesSync } from "node:fs";
import { mkdir, readdir, rm, rmdir, stat } from "node:fs/promises";
import { hostname } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { threadId } from "node:worker_threads";
import { backoffMs } from "./pace.js";

/** A claim this old is from before a reboot, or its holder is stuck. */
const LIFE_MS = 30_000;
/** The same for one whose process cannot be seen. A container that was killed with the lock waits so long. */
const FOREIGN_LIFE_MS = 5000;
const RENEW_MS = 250;

/** Names the processes whose numbers mean the same as this one's. */
function scope(): string {
  const hash = createHash("sha256").update(hostname());
  try {
    hash.update(readlinkSync("/proc/self/ns/pid"));
  } catch {
    // Only Linux has them.
  }
  return hash.digest("hex").slice(0, 16);
}

const SCOPE = scope();
const ME = `${process.pid}-${threadId}-${SCOPE}`;

export const hasCode = (error: unknown, code: string): boolean =>
  (error as NodeJS.ErrnoException).code === code;

/** Work throws this if it finds its claim deleted, and has changed nothing. */
export class LostClaim extends Error {}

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
  // The look may take long, and that time is not the claim's age. A clock that was put back leaves one ahead.
  const before = Date.now();
  const { mtimeMs } = await stat(path);
  const ageMs = Math.max(before - mtimeMs, mtimeMs - Date.now());
  if (claim.endsWith(SCOPE) ? ageMs < LIFE_MS && isRunning(parseInt(claim)) : ageMs < FOREIGN_LIFE_MS)
    return true;
  await rm(path, { recursive: true, force: true });
  return false;
}

/** A recursive `mkdir` takes several steps, and fails in odd ways if others make and remove the folder between them. */
async function makeIfAbsent(folder: string): Promise<void> {
  try {
    await mkdir(folder, { mode: 0o700 });
  } catch (error) {
    if (!hasCode(error, "EEXIST")) throw error;
  }
}

async function claim(folder: string): Promise<boolean> {
  await makeIfAbsent(folder);
  try {
    await makeIfAbsent(join(folder, ME));
    for (const other of await readdir(folder))
      if (other !== ME && (await stands(folder, other))) return false;
    return true;
  } catch (error) {
    // A holder has just deleted its claim or the folder, or has woken and written into its claim.
    if (hasCode(error, "ENOENT") || hasCode(error, "ENOTEMPTY")) return false;
    throw error;
  }
}

/** It blocks, since slow flushes can keep all of Node's pool threads for longer than a claim stands. */
function renew(path: string): void {
  try {
    utimesSync(path, new Date(), new Date());
  } catch {
    // The claim has not been made yet.
  }
}

/** `work` is given the claim's path. One thread must not ask for a lock that it holds. */
export async function withLock(folder: string, work: (claim: string) => Promise<void>): Promise<void> {
  const path = join(folder, ME);
  for (let tries = 0; ; tries++) {
    const renewing = setInterval(renew, RENEW_MS, path).unref();
    try {
      if (await claim(folder)) return await work(path);
    } catch (error) {
      if (!(error instanceof LostClaim)) throw error;
    } finally {
      clearInterval(renewing);
      await rm(path, { recursive: true, force: true });
      await rmdir(folder).catch(() => undefined);
    }
    await sleep(backoffMs(Math.min(tries, 2)));
  }
}
