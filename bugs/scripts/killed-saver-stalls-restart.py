"""One TypeScript reader saves its cursor after each entry, as docs/typescript.md shows, and is ended by SIGTERM and restarted a few times.
Now and then it leaves a lock file with no holder in it, and the next start's first `save()` hangs for 30 s. --control ends it between two saves."""

import random

from operatorkit import *

RESTARTS = 150
SCRIPT = """
if (%s) process.on("SIGTERM", () => (globalThis.isEnding = true));
const reader = await client.read("lot", { follow: true, savedAs: "ledger" });
let isFirst = true;
for await (const entry of reader) {
  const began = performance.now();
  await reader.save();
  if (isFirst) console.log((performance.now() - began) / 1000);
  isFirst = false;
  if (globalThis.isEnding) process.exit(0);
}
"""

with Network() as net:
    net.create("lot")
    net.ok("write", "lot", "--lines", stdin="a bid\n" * 50_000)
    urls, store = [node.url for node in net.nodes], f'store: files.folderStore("{net.home}/store")'
    for restarts in range(RESTARTS + 1):
        program = node_program(net, urls, SCRIPT % str(CONTROL).lower(), store)
        took = float(program.stdout.readline())
        time.sleep(random.uniform(0.02, 0.1))
        program.terminate(), program.wait()
        if took > 10:
            break
finish(took > 10, f"after restart {restarts}, the first save took {took:.2f} s")
