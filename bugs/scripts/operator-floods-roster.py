"""An operator's script writes 900 MB to the roster, which cannot be trimmed. Every node and every operator's command must read it all,
and it fills its members' disks for good, so that apps' writes are refused. With --control the script writes ten short lines."""

from recordkit import *


def scene(net):
    nodes = net.found(small_disks=True)
    net.run("ns", "create", "orders")
    for node in nodes:
        node.leave_free(1300)
    lines = "a\n" * 10 if CONTROL else ("a" * 1_000_000 + "\n") * 100
    for _ in range(9):
        if net.command("write", net.id, "--lines", "--key", "op0", "--timeout", "10s", stdin=lines).returncode:
            break
    time.sleep(3)
    used = shutil.disk_usage(nodes[1].folder / "disk").used >> 20
    bid = net.command("write", "orders", "a bid", "--timeout", "10s")
    net.run("node", "init", "--site", "elsewhere", cwd=nodes[1].folder)
    began = time.monotonic()
    added = net.command("node", "add", nodes[1].folder / "card.toml", "--key", "op1")
    took = time.monotonic() - began
    return used > 100 or bool(bid.returncode or added.returncode), (
        f"a member's disk holds {used} MiB, an app's write says {(bid.stdout + bid.stderr).strip()[:90]!r}, "
        f"and another operator's `node add` exits {added.returncode} after {took:.1f} s"
    )


main(scene)
