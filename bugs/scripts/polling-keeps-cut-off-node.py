"""A TypeScript client polls one lot twice a second. Its node is cut off from another lot's committee, which is healthy, and which its second node serves.
A read of that lot with a time-out of 15 s neither moves to the second node nor times out. --control leaves out the polling.

With --down that committee loses its majority instead, so the read must fail after 15 s."""

import fieldkit
from recordkit import *

DOWN = "--down" in sys.argv
SCRIPT = """
const [lot, other, polls] = %s;
const count = async (ns, options) => { let n = 0; for await (const _ of await client.read(ns, options)) n++; return n; };
await count(lot), await count(other);
console.log("ready");
await new Promise((go) => process.stdin.once("data", go));
if (polls) (async () => { for (;;) await count(other), await sleep(500); })();
const began = performance.now();
const read = count(lot, { timeoutMs: 15_000 }).then((n) => `gave ${n} entries`, (error) => `failed as ${error.code}`);
const end = await Promise.race([read, sleep(60_000).then(() => "is still open")]);
console.log(JSON.stringify([end, (performance.now() - began) / 1000]));
process.exit(0);
"""


def scene(net):
    nodes = net.found(7, repair='balance = false\ndead_after = "1h"')
    configs = ",".join(str(node.folder / "node.toml") for node in nodes)
    ids = []
    for name, members in ("lot", ["n0", "n1", "n2"]), ("other", ["n3", "n4", "n5"]):
        ids.append(net.run("ns", "create", name, "--public")["ns"])
        net.command("ns", "move", name, "--to", ",".join(members), "--config", configs, "--timeout", "40s")
        until("it has moved", lambda: sorted(net.run("ns", "show", name)["members"]) == members)
        net.run("write", name, "a bid")
    net.children = net.helpers
    urls = [nodes[6].url, nodes[3].url]
    program = fieldkit.node_program(net, urls, SCRIPT % json.dumps([*ids, not CONTROL]), "discover: false")
    program.stdout.readline()
    if DOWN:
        nodes[0].stop(), nodes[1].stop()
    else:
        net.cut([nodes[6]], nodes[:3])
    time.sleep(3)
    program.stdin.write("go\n"), program.stdin.flush()
    end, took = json.loads(program.stdout.readline())
    return took > 30 or not (
        DOWN or end.startswith("gave")
    ), f"after {took:.1f} s, a read with a time-out of 15 s {end}"


main(scene)
