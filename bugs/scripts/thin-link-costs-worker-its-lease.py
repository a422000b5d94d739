"""A lone, healthy worker keeps its lease and drains a backlog, also on a link of 800 kbit/s (docs/groups.md).

An app has 4 lots of 1 MB each, which the link carries in 45 s. Three groups have a worker each, with default settings and
a node of its own: `pipe`, `pipe --follow` and TypeScript. Within 150 s each must have had every entry, and none twice.
Cause: a Rust reader's window (crates/protocol/src/groups.rs) starts at two pages, and a page is 1 MiB on any link. The
verdict on a renewal waits behind them for longer than the lease and the time-out, and each new claim asks for them again.
TypeScript makes its pages smaller only once it has measured the link (budget.ts, `pageBytes`), and repeats a batch too.
With --control the links carry 8 Mbit/s.
"""

from downlinkkit import *

PROGRAM = """
for await (const { entries } of await client.join("TypeScript", { app: "house" }))
  for (const { ns, seq } of entries) console.log(ns, seq);
client.close();
"""

with Network() as net:
    total, workers = backlog(net, 4), {}
    limit_downlinks(net, 8 if CONTROL else 0.8)
    for node, (name, flags) in zip(net.nodes, {"plain": [], "following": ["--follow"]}.items()):
        net.ok("profile", "add", name, "--network", net.id, "--node", node.url, "--key", "me")
        flags += ["--profile", name, "--app", "house", "--group", name, "--exec", "cut -d, -f1,2"]
        workers[name] = start(net, "pipe", *flags, stdout=subprocess.PIPE)
    workers["TypeScript"] = node_program(net, [net.nodes[2].url], PROGRAM, "discover: false")
    got = {name: collect(worker.stdout) for name, worker in workers.items()}
    wait(lambda: all(has_ended(worker) or len(set(got[name])) == total for name, worker in workers.items()), 150)
    time.sleep(1)
    counts = {name: (len(set(lines)), len(lines)) for name, lines in got.items()}
    told = [
        f"the {name} worker had {counts[name][0]} of {total} entries in {counts[name][1]} deliveries"
        + (f", and exited {worker.poll()}" if worker.poll() else "")
        for name, worker in workers.items()
    ]
finish(any(count != (total, total) for count in counts.values()), "; ".join(told))
