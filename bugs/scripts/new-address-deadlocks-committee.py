"""A member is stopped to get a new address, and misses 150 MB of writes. Meanwhile the leader dies. Default settings.

The first comes back at its new address, with its disk and its restart note, and names the live member in `join`.
With --control it keeps its old peer address.
"""

from operatorkit import *

with Network() as net:
    dies = net.leader(net.create("orders"))
    stays, moves = [node for node in net.nodes if node is not dies]
    moves.stop()
    net.ok("write", "orders", "--lines", "--timeout", "30s", stdin=("x" * 100_000 + "\n") * 1500)
    dies.stop(signal.SIGKILL)
    if not CONTROL:
        moves.peer = free_port()
    moves.init("--network", net.id, "--join", stays.url)
    moves.start() or setup_failed(moves.log()[-300:])
    added = net.text(
        "node", "add", moves.folder / "card.toml", "--key", f"op-{moves.name}", "--node", stays.url, "--timeout", "30s"
    )
    write = net.run("write", "orders", "last", "--node", stays.url)[0]
    print(net.text("status", "--node", stays.url)[1], added[2], "\n", stays.log().strip().split("\n")[-1])
finish(
    write,
    f"with two of three members running and linked, `node add` exits {added[0]} after up to 30 s, and a write exits {write}",
)
