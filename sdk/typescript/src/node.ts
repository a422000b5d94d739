/** The command line's keys and profiles, and a store in a folder. */

import { randomUUID } from "node:crypto";
import { mkdir, open, readdir, readFile, rename, rm, stat, writeFile } from "node:fs/promises";
import { homedir } from "node:os";
import { dirname, join, resolve } from "node:path";
import pLimit from "p-limit";
import { parse } from "smol-toml";
import { Key, parseTicket } from "./key.js";
import { hasCode, LostClaim, withLock } from "./lock.js";
import { type Store, turnsByName } from "./store.js";

const defaultHome = (): string => process.env.KEELWAY_HOME ?? join(homedir(), ".keelway");

function ifAbsent(error: NodeJS.ErrnoException): undefined {
  if (error.code !== "ENOENT") throw error;
  return undefined;
}

/** Parses a file that a person may have saved, and names it and the cure if that fails. */
async function load<T>(path: string, cure: string, parser: (text: string) => T | Promise<T>): Promise<T> {
  try {
    return await parser(new TextDecoder().decode(await readFile(path)));
  } catch (cause) {
    throw new Error(`cannot use ${path}: ${(cause as Error).message}. ${cure}`, { cause });
  }
}

/** The key in a file that `keelway key new` made. */
export const keyFile = (path: string): Promise<Key> =>
  load(path, "Make a key with `keelway key new NAME`", (text) => Key.fromSeed(text));

/** The command line's key of that name. */
export const homeKey = (name: string, home = defaultHome()): Promise<Key> =>
  keyFile(join(home, "keys", `${name}.key`));

/** The command line's profile, or its current one, as options for `connect`. */
export async function profile(
  name = process.env.KEELWAY_PROFILE,
  home = defaultHome(),
): Promise<{ urls: string[]; network: string; tickets: string[]; key?: Key }> {
  const cure = "Start a network with `keelway dev --detach`, or see `keelway profile list`";
  name ??= await load(join(home, "profile"), cure, (text) => text.trim());
  const { key, ...options } = await load(join(home, "profiles", `${name}.toml`), cure, (text) => {
    const { network, nodes, key } = parse(text);
    if (typeof network !== "string" || !Array.isArray(nodes))
      throw new Error("it needs `network` and `nodes`");
    return { network, urls: nodes.filter((url) => typeof url === "string"), key };
  });
  const folder = join(home, "tickets", options.network);
  const files = ((await readdir(folder).catch(ifAbsent)) ?? []).filter((file) => file.endsWith(".ticket"));
  const ticket = (file: string) => load(join(folder, file), "Delete it", (text) => (parseTicket(text), text));
  const tickets = await Promise.all(files.map(ticket));
  return { ...options, tickets, key: typeof key === "string" ? await homeKey(key, home) : undefined };
}

/** The most files that a store writes at once. */
const FILES_OPEN = 64;
const SUFFIX = ".keelway";
const DRAFT = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}\.tmp$/;
/** A younger draft may be one that another process is still writing. */
const DRAFT_LIFE_MS = 600_000;

/** Makes a folder's list of names survive a power loss. Windows cannot open a folder, and has no such call. */
async function syncFolder(folder: string): Promise<void> {
  if (process.platform === "win32") return;
  const handle = await open(folder, "r");
  await handle.sync().finally(() => handle.close());
}

/** Makes a folder, given by its full path, and syncs the parent of each folder that was new. */
async function makeFolder(folder: string): Promise<void> {
  const first = await mkdir(folder, { recursive: true, mode: 0o700 });
  for (let made = folder; first && made.length >= first.length; made = dirname(made))
    await syncFolder(dirname(made));
}

/** `writeFile` goes on after a short write, so a full disk is an error and leaves the old file in place. */
async function replaceFile(path: string, value: Uint8Array, claim: string | undefined): Promise<void> {
  const draft = join(claim ?? dirname(path), `${randomUUID()}.tmp`);
  try {
    await writeFile(draft, value, { mode: 0o600, flush: true });
    await rename(draft, path);
  } catch (error) {
    await rm(draft, { force: true });
    throw claim && hasCode(error, "ENOENT") ? new LostClaim(`the lock on ${path} was taken away`) : error;
  }
}

/** Deletes the drafts of processes that were killed while they wrote. Nothing depends on it, so it never fails. */
async function sweep(folder: string, files: string[]): Promise<void> {
  for (const draft of files.filter((file) => DRAFT.test(file)).map((file) => join(folder, file))) {
    await stat(draft)
      .then(({ mtimeMs }) => (Date.now() - mtimeMs > DRAFT_LIFE_MS ? rm(draft) : undefined))
      .catch(() => undefined);
  }
}

/** A file for each value. It is flushed and renamed into place, and then the folder is flushed. */
export function folderStore(given: string): Store {
  const folder = resolve(given);
  const path = (name: string) => join(folder, encodeURIComponent(name) + SUFFIX);
  const limit = pLimit(FILES_OPEN);
  let making: Promise<void> | undefined;
  const made = () => (making ??= makeFolder(folder).finally(() => (making = undefined)));
  const inTurn = turnsByName();
  /** The claim on each lock that is held. */
  const claims = new Map<string, string>();
  const lock = (name: string, work: () => Promise<void>) =>
    withLock(join(folder, `${encodeURIComponent(name)}.lock`), async (claim) => {
      claims.set(name, claim);
      try {
        await work();
      } finally {
        await inTurn(name, () => Promise.resolve(void claims.delete(name)));
      }
    });
  const replace = async (name: string, value: Uint8Array) => {
    await made();
    await replaceFile(path(name), value, claims.get(name));
    await syncFolder(folder);
  };
  return {
    get: (name) => readFile(path(name)).catch(ifAbsent),
    set: (name, value) => inTurn(name, () => limit(replace, name, value)),
    delete: (name) => inTurn(name, () => rm(path(name), { force: true })),
    lock: (name, work) => made().then(() => lock(name, work)),
    async names() {
      await made();
      const files = await readdir(folder);
      await sweep(folder, files);
      return files
        .filter((file) => file.endsWith(SUFFIX))
        .map((file) => decodeURIComponent(file.slice(0, -SUFFIX.length)));
    },
  };
}
