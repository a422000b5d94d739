import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import {
  closeSync,
  existsSync,
  mkdirSync,
  mkdtempSync,
  openSync,
  readdirSync,
  readlinkSync,
  realpathSync,
  rmSync,
  statSync,
  utimesSync,
  writeFileSync,
} from "node:fs";
import { type FileHandle, open } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, relative } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { folderStore } from "keelway/node";
import { Outbox, update } from "../src/store.js";
import { memoryStore } from "./memory.js";

const skip = process.platform !== "linux" && "it finds a descriptor's path in /proc";

test("a stored value's name is synced, and so is each new folder's", { skip }, async (t) => {
  const root = realpathSync(mkdtempSync(join(tmpdir(), "keelway-store-")));
  t.after(() => rmSync(root, { recursive: true }));
  const handle = await open(root);
  await handle.close();
  const synced: [folder: string, isRenamed: boolean][] = [];
  t.mock.method(Object.getPrototypeOf(handle) as FileHandle, "sync", function (this: FileHandle) {
    const folder = relative(root, readlinkSync(`/proc/self/fd/${this.fd}`)).replace(
      /[^/]*\.tmp$/,
      "new file",
    );
    synced.push([folder, existsSync(join(root, "app/outbox/bid.keelway"))]);
    return Promise.resolve();
  });

  await folderStore(join(root, "app/outbox")).set("bid", new Uint8Array([1]));
  assert.deepEqual(synced, [
    ["app", false],
    ["", false],
    ["app/outbox/new file", false],
    ["app/outbox", true],
  ]);
});

test("a value that fits only in part is an error, and leaves the old one", { skip }, async (t) => {
  const root = mkdtempSync(join(tmpdir(), "keelway-store-"));
  t.after(() => rmSync(root, { recursive: true }));
  await folderStore(root).set("cursor", new Uint8Array([1]));
  const program = `import { folderStore } from "${new URL("../src/node.js", import.meta.url).href}";
    await folderStore(process.argv[1]).set("cursor", new Uint8Array(100_000)).catch(({ code }) => console.log(code));`;
  const limited = [
    "-c",
    'ulimit -f 8 && exec "$@"',
    "sh",
    process.execPath,
    "--input-type=module",
    "-e",
    program,
    root,
  ];
  assert.equal(spawnSync("sh", limited, { encoding: "utf8" }).stdout, "EFBIG\n");
  assert.deepEqual([...(await folderStore(root).get("cursor"))!], [1]);
  assert.deepEqual(readdirSync(root), ["cursor.keelway"]);
});

test("the drafts that a killed process left are deleted, and no other file", async (t) => {
  const root = mkdtempSync(join(tmpdir(), "keelway-store-"));
  t.after(() => rmSync(root, { recursive: true }));
  const [left, open] = [`${randomUUID()}.tmp`, `${randomUUID()}.tmp`];
  for (const file of [left, open, "notes.tmp"]) writeFileSync(join(root, file), "");
  for (const file of [left, "notes.tmp"]) utimesSync(join(root, file), 0, 0);
  assert.deepEqual(await folderStore(root).names(), []);
  assert.deepEqual(readdirSync(root).sort(), [open, "notes.tmp"]);
});

test("processes that share a folder undo none of each other's updates, also after a kill", async (t) => {
  const root = mkdtempSync(join(tmpdir(), "keelway-store-"));
  t.after(() => rmSync(root, { recursive: true }));
  const run = (work: string) => {
    const program = `import { folderStore } from "${new URL("../src/node.js", import.meta.url).href}";
      import { update } from "${new URL("../src/store.js", import.meta.url).href}";
      for (let count = 0; count < 20; count++) await update(folderStore(process.argv[1]), "count", ${work});`;
    return once(spawn(process.execPath, ["--input-type=module", "-e", program, root]), "exit");
  };
  await run(`() => process.kill(process.pid, "SIGKILL")`);
  const count = () => run("(old) => new Uint8Array([(old?.[0] ?? 0) + 1])");
  await count();
  await Promise.all([count(), count(), count()]);
  assert.deepEqual([...(await folderStore(root).get("count"))!], [80]);
  assert.deepEqual(readdirSync(root), ["count.keelway"]);
});

test("an outcome waits for a store that was idle before it", async () => {
  let isStored = false;
  const slow = { ...memoryStore(), set: () => sleep(100).then(() => void (isStored = true)) };
  const outbox = new Outbox(slow, "network");
  await outbox.awaitStoring(outbox.keep(1, 1, new Uint8Array()).stored, performance.now());
  assert.ok(isStored);
});

test("an outcome waits for a store whose program was paused", async (t) => {
  let isStored = false;
  const slow = { ...memoryStore(), set: () => sleep(500).then(() => void (isStored = true)) };
  const [outbox, now] = [new Outbox(slow, "network"), performance.now.bind(performance)];
  const waiting = outbox.awaitStoring(outbox.keep(1, 1, new Uint8Array()).stored, now() + 10);
  t.mock.method(performance, "now", () => now() + 60_000);
  await waiting;
  assert.ok(isStored);
});

test("a process that is killed after any step of taking a lock holds nobody up", async (t) => {
  const root = mkdtempSync(join(tmpdir(), "keelway-store-"));
  t.after(() => rmSync(root, { recursive: true }));
  const program = `import files from "node:fs/promises";
    import { syncBuiltinESMExports } from "node:module";
    const { folderStore } = await import("${new URL("../src/node.js", import.meta.url).href}");
    let steps = Number(process.argv[2]);
    for (const call of ["mkdir", "open", "writeFile", "readdir"]) {
      const real = files[call];
      files[call] = (...args) => real(...args).finally(() => --steps || process.kill(process.pid, "SIGKILL"));
    }
    syncBuiltinESMExports();
    await folderStore(process.argv[1]).lock("cursor", async () => {});`;
  for (const steps of ["2", "3", "4"]) {
    const { signal } = spawnSync(process.execPath, ["--input-type=module", "-e", program, root, steps]);
    assert.equal(signal, "SIGKILL");
    const began = performance.now();
    await folderStore(root).lock!("cursor", () => Promise.resolve());
    assert.ok(performance.now() - began < 20_000, "it waited for the lock to grow old");
  }
});

test("containers that share a folder undo none of each other's updates, also after a kill", async (t) => {
  const root = mkdtempSync(join(tmpdir(), "keelway-store-"));
  t.after(() => rmSync(root, { recursive: true }));
  const run = (container: string, work: string) => {
    // Each is process 1 of its own host.
    const program = `import os from "node:os";
      import { syncBuiltinESMExports } from "node:module";
      const { pid } = process;
      Object.defineProperty(process, "pid", { value: 1 });
      os.hostname = () => "${container}";
      syncBuiltinESMExports();
      const { folderStore } = await import("${new URL("../src/node.js", import.meta.url).href}");
      const { update } = await import("${new URL("../src/store.js", import.meta.url).href}");
      for (let count = 0; count < 60; count++) await update(folderStore(process.argv[1]), "count", ${work});`;
    const args = ["--input-type=module", "-e", program, root];
    return once(spawn(process.execPath, args, { stdio: ["ignore", "ignore", "inherit"] }), "exit");
  };
  assert.deepEqual(await run("killed", `() => process.kill(pid, "SIGKILL")`), [null, "SIGKILL"]);
  const exits = await Promise.all(
    ["a", "b", "c"].map((name) => run(name, "(old) => new Uint8Array([(old?.[0] ?? 0) + 1])")),
  );
  for (const exit of exits) assert.deepEqual(exit, [0, null]);
  assert.deepEqual([...(await folderStore(root).get("count"))!], [180]);
  assert.deepEqual(readdirSync(root), ["count.keelway"]);
});

test("a lock is taken while others make and remove its folder", async (t) => {
  const root = mkdtempSync(join(tmpdir(), "keelway-store-"));
  const program = `console.log();
    for (;;) for (const step of [fs.mkdirSync, fs.rmdirSync]) try { step(process.argv[1]); } catch {}`;
  const other = spawn(process.execPath, ["-e", program, join(root, "ledger.lock")]);
  t.after(async () => {
    other.kill();
    await once(other, "exit");
    rmSync(root, { recursive: true });
  });
  await once(other.stdout, "data");
  let held = 0;
  for (let round = 0; round < 40; round++)
    await folderStore(root).lock!("ledger", () => Promise.resolve(void held++));
  assert.equal(held, 40);
});

test("a claim is renewed while a slow disk holds all of Node's threads", { skip }, async (t) => {
  const root = mkdtempSync(join(tmpdir(), "keelway-store-"));
  t.after(() => rmSync(root, { recursive: true }));
  const [pipe, folder] = [join(root, "pipe"), join(root, "ledger.lock")];
  assert.equal(spawnSync("mkfifo", [pipe]).status, 0);
  await folderStore(root).lock!("ledger", async () => {
    const claim = join(folder, readdirSync(folder)[0]!);
    // Each takes a thread until the pipe has a writer.
    const stuck = Array.from({ length: 64 }, () => open(pipe, "r"));
    utimesSync(claim, 0, 0);
    for (let look = 0; look < 100 && statSync(claim).mtimeMs === 0; look++) await sleep(50);
    const [renewedAt, writer] = [statSync(claim).mtimeMs, openSync(pipe, "r+")];
    for (const handle of await Promise.all(stuck)) await handle.close();
    closeSync(writer);
    assert.notEqual(renewedAt, 0);
  });
});

test("a slow look at a live claim does not take the lock", (t) => {
  const root = mkdtempSync(join(tmpdir(), "keelway-store-"));
  t.after(() => rmSync(root, { recursive: true }));
  // Each look takes a minute by this container's clock, and sees the claim as it was at its start or its end.
  const program = `import files from "node:fs/promises";
    import { syncBuiltinESMExports } from "node:module";
    let [now, looks] = [Date.now(), 0];
    Date.now = () => now;
    files.stat = async () => (++looks > 3 ? process.exit(0) : { mtimeMs: (now += 60_000) - (looks % 2) * 60_000 });
    syncBuiltinESMExports();
    const { folderStore } = await import("${new URL("../src/node.js", import.meta.url).href}");
    await folderStore(process.argv[1]).lock("cursor", () => process.exit(3));`;
  mkdirSync(join(root, "cursor.lock"));
  writeFileSync(join(root, "cursor.lock/1-0-elsewhere"), "");
  assert.equal(spawnSync(process.execPath, ["--input-type=module", "-e", program, root]).status, 0);
});

for (const step of ["writeFile", "rename"]) {
  test(`a holder that loses its lock while it is frozen before ${step} undoes no update`, async (t) => {
    const root = mkdtempSync(join(tmpdir(), "keelway-store-"));
    t.after(() => rmSync(root, { recursive: true }));
    const program = `import { readSync, writeSync } from "node:fs";
      import files from "node:fs/promises";
      import { syncBuiltinESMExports } from "node:module";
      const real = files.${step};
      let isFirst = true;
      files.${step} = (path, ...rest) => {
        if (path.endsWith(".tmp") && isFirst) (isFirst = false), writeSync(1, "frozen"), readSync(0, Buffer.alloc(1));
        return real(path, ...rest);
      };
      syncBuiltinESMExports();
      const { folderStore } = await import("${new URL("../src/node.js", import.meta.url).href}");
      const { update } = await import("${new URL("../src/store.js", import.meta.url).href}");
      await update(folderStore(process.argv[1]), "list", (old = []) => new Uint8Array([...old, 1]));`;
    const frozen = spawn(process.execPath, ["--input-type=module", "-e", program, root]);
    t.after(() => frozen.kill());
    await once(frozen.stdout, "data");
    const folder = join(root, "list.lock");
    utimesSync(join(folder, readdirSync(folder)[0]!), 0, 0);
    await update(folderStore(root), "list", (old) => new Uint8Array([...(old ?? []), 2]));
    frozen.stdin.end();
    assert.deepEqual(await once(frozen, "exit"), [0, null]);
    assert.deepEqual([...(await folderStore(root).get("list"))!], [2, 1]);
    assert.deepEqual(readdirSync(root), ["list.keelway"]);
  });
}
