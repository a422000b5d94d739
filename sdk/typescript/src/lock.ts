/** A lock between Node's processes, which have no `flock`. It is a file that names its holder. */

import { type FileHandle, open, rm } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { threadId } from "node:worker_threads";

const RETRY_MS = 5;
/** A lock this old is from before a reboot, or its holder is stuck. */
const LIFE_MS = 30_000;
const ME = `${process.pid} ${threadId}`;

const hasCode = (error: unknown, code: string): boolean => (error as NodeJS.ErrnoException).code === code;

function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch (error) {
    return !hasCode(error, "ESRCH");
  }
}

/** Deletes the lock if its holder is gone. A container's program may have the same number at each start. */
async function clearIfLeft(path: string): Promise<void> {
  const file = await open(path);
  try {
    const holder = await file.readFile("utf8");
    const isGone = holder === ME || (holder !== "" && !isRunning(parseInt(holder)));
    // A holder that has just ended has deleted this file, and the one at `path` is another's.
    const { nlink, mtimeMs } = await file.stat();
    if (nlink > 0 && (isGone || Math.abs(Date.now() - mtimeMs) > LIFE_MS)) await rm(path);
  } finally {
    await file.close();
  }
}

const unless =
  (code: string) =>
  (error: unknown): undefined => {
    if (!hasCode(error, code)) throw error;
  };

async function create(path: string): Promise<FileHandle> {
  for (;;) {
    const file = await open(path, "wx", 0o600).catch(unless("EEXIST"));
    if (file) return file;
    await clearIfLeft(path).catch(unless("ENOENT"));
    await sleep(RETRY_MS);
  }
}

/** One thread must not ask for a lock that it holds. */
export async function withLock(path: string, work: () => Promise<void>): Promise<void> {
  const file = await create(path);
  try {
    await file.writeFile(ME).finally(() => file.close());
    await work();
  } finally {
    await rm(path, { force: true });
  }
}
