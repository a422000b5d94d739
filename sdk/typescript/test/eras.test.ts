/** The network of this file loses every disk, and is recovered. */

import assert from "node:assert/strict";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Status } from "keelway";
import type { Reply } from "../src/format/types.js";
import { behind, cli, client, dev, gateway, home } from "./network.js";

test("a late answer under a charter that the client lacks is no lie", async (t) => {
  let late: Reply | undefined;
  const { bus, ns } = await behind(t, { reply: (reply) => [reply.kind === "page" ? (late = reply) : reply] });
  const [backup, plan] = [join(home, "backup.kwb"), join(home, "plan")];
  const entries = (await bus.head(dev.network)).lastSeq + 1;
  do cli("node", "backup", backup, "--config", join(home, "dev/node1/node.toml"), "--replace");
  while ((JSON.parse(cli("verify", backup, "--json")) as { entries: number }).entries < entries);

  // The backup lacks this move, so no recovered node can show its charter.
  cli("dev", "add");
  cli("ns", "move", ns, "--to", "node1,node2,node4");
  await bus.head(ns);
  bus.close();
  cli("dev", "stop");
  for (const node of ["node1", "node2", "node3"]) cli("dev", "start", node, "--new-disk");
  copyFileSync(join(home, "dev/keys/steward.key"), join(home, "keys/steward.key"));
  cli("recover", "plan", backup, "--out", plan, "--timeout", "10s");
  cli("sign", plan, "--key", "steward");
  cli("recover", "apply", plan);

  const left: string[] = [];
  const delayed = await gateway(t, {
    reply: (reply) => [reply.kind === "page" ? ({ ...late, tag: reply.tag } as Reply) : reply],
  });
  const onStatus = (status: Status) => void (status.connected || left.push(status.why));
  const newcomer = await client(t, { urls: [delayed, dev.urls[1]!], onStatus });
  assert.equal((await newcomer.head(ns)).lastSeq, 1);
  assert.match(left.join(), /^the node answered for a committee that a decree has replaced$/);
});
