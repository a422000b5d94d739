import assert from "node:assert/strict";
import { existsSync, mkdtempSync, readlinkSync, realpathSync, rmSync } from "node:fs";
import { type FileHandle, open } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, relative } from "node:path";
import { test } from "node:test";
import { folderStore } from "keelway/node";

const skip = process.platform !== "linux" && "it finds a descriptor's path in /proc";

test("a stored value's name is synced, and so is each new folder's", { skip }, async (t) => {
  const root = realpathSync(mkdtempSync(join(tmpdir(), "keelway-store-")));
  t.after(() => rmSync(root, { recursive: true }));
  const handle = await open(root);
  await handle.close();
  const synced: [folder: string, isRenamed: boolean][] = [];
  t.mock.method(Object.getPrototypeOf(handle) as FileHandle, "sync", function (this: FileHandle) {
    const folder = relative(root, readlinkSync(`/proc/self/fd/${this.fd}`));
    synced.push([folder, existsSync(join(root, "app/outbox/bid.keelway"))]);
    return Promise.resolve();
  });

  await folderStore(join(root, "app/outbox")).set("bid", new Uint8Array([1]));
  assert.deepEqual(synced, [
    ["app", false],
    ["", false],
    ["app/outbox", true],
  ]);
});
