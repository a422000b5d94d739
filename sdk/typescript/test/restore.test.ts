/** A client that outlives a restore of its network from backups. */

import assert from "node:assert/strict";
import { cpSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { saved } from "keelway";
import { cli, client, home } from "./network.js";

test("a client that knows a move which a restore has undone says so", async (t) => {
  const [folder, backup] = [join(home, "dev"), join(home, "backup")];
  const whileStopped = (work: () => void) => (cli("dev", "stop"), work(), cli("dev", "--detach"));
  const ns = await (await client(t)).create(t.name);
  const move = (to: string) => cli("ns", "move", ns, "--to", to, "--timeout", "60s");
  for (let count = 0; count < 2; count++) cli("dev", "add");
  move("node1,node2,node3");
  whileStopped(() => cpSync(folder, backup, { recursive: true }));
  move("node1,node2,node4");
  const bus = await client(t);
  await bus.head(ns);

  whileStopped(() => (rmSync(folder, { recursive: true }), renameSync(backup, folder)));
  move("node3,node4,node5");
  const { outcome, reason } = (await bus.write(ns, "bid")) as { outcome: string; reason?: string };
  assert.deepEqual([outcome, reason], ["unknown", "diverged"]);
  await assert.rejects(bus.head(ns), { code: "diverged" });
  saved(await (await client(t)).write(ns, "bid"));
});
