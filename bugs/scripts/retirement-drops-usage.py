"""Some seconds after a node is retired, `keelway usage` leaves out all that it counted, with exit 0 and no word.

Promise: "`usage` adds up the nodes' signed counts of bytes stored, written and read" (docs/limits.md). The only losses
that it admits are a crash's and a lost disk's, and the command exits 4 and names any node whose counts it lacks.

Steps: an app writes 1 MB. Its leader is replaced as the manual says, with a new node and `node retire --wait`, and is
then stopped with SIGTERM. For 40 s `usage` must either count that megabyte or say that it lacks counts.
With --control the leader is only drained.

Cause: a leader keeps its counts to itself. `usage::gather` (crates/ops/src/usage.rs) asks the nodes in `GET /v1/nodes`,
and that list (crates/node/src/http/lookups.rs) soon drops a retired node, so it is not among the `missing` either."""

from connectorskit import *

SIZE, WATCH = 1_000_000, 40

with Network(found=()) as net:
    (net.home / "app.ticket").write_text(net.text("ticket", "issue", net.me, "--key", "op-n1")[1])
    net.ok("ticket", "use", "app.ticket")
    net.create("lot")
    net.ok("write", "lot", stdin="x" * SIZE)
    wait(lambda: net.ok("usage")[0]["written_bytes"] >= SIZE, 20) or setup_failed("the write was not counted")
    reports = net.ok("usage")[0]["reports"]
    leader = next(node for node in net.nodes if reports[node.name]["written_bytes"] >= SIZE)
    join(net, "new")
    net.ok(
        "node",
        "drain" if CONTROL else "retire",
        leader.name,
        "--key",
        f"op-{leader.name}",
        "--wait",
        "--timeout",
        "90s",
    )
    CONTROL or leader.stop()

    def is_wrong() -> bool:
        global code, totals, said
        code, totals, said = net.run("usage")
        return code == 0 and not said and totals[0]["written_bytes"] < SIZE

    stands = wait(is_wrong, WATCH)
    written = totals[0]["written_bytes"] if totals else "no"
    finish(
        stands,
        f"the app wrote {SIZE} bytes. `usage` exits {code}, counts {written} bytes written, and says {said[:80]!r}",
    )
