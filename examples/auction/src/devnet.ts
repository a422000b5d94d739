/** A network of real nodes in a temporary folder, which lasts until this process ends. */

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { profile } from "keelway/node";

export interface Node {
  name: string;
  url: string;
  pid: number;
}

/** Every node is a member of every committee, so any minority of them may be killed. */
export async function startDevnet(nodes: 3 | 5 | 7) {
  const home = mkdtempSync(join(tmpdir(), "keelway-auction-"));
  const env = { ...process.env, KEELWAY_HOME: home };
  const keelway = (...args: string[]) =>
    execFileSync(process.env.KEELWAY_BIN ?? "keelway", args, { env, encoding: "utf8", stdio: "pipe" });

  const started = JSON.parse(
    keelway("dev", "--detach", "--json", "--nodes", `${nodes}`, "--members", `${nodes}`),
  ) as { nodes: Node[] };
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit());
  process.on("exit", () => {
    keelway("dev", "stop");
    rmSync(home, { recursive: true });
  });
  return { options: await profile("dev", home), nodes: started.nodes, home, keelway };
}
