"""An operator starts `ns move` to a wrong node, interrupts it, and moves the namespace back to its members. `balance` is off, to rule out the balancer.

With --control the second move names another newcomer, and so is sent.
"""

from operatorkit import *


def behind_slow_link(node):
    node.net.ok(
        "node",
        "init",
        "--peers-advertise",
        f"127.0.0.1:{Relay(node.peer, up_bytes_per_s=1_000_000).port}",
        cwd=node.folder,
    )
    repair(balance=False)(node)


with Network(before_start=repair(balance=False)) as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "--lines", stdin=("x" * 100_000 + "\n") * 100)
    net.before_start = behind_slow_link
    wrong, _ = join(net, "wrong"), join(net, "n5")
    time.sleep(2)
    first = net.spawn("ns", "move", "orders", "--to", "n1,n2,wrong", "--config", configs(net))
    wait(lambda: seats(wrong)["total"], 20) or setup_failed("the first move did not begin")
    first.send_signal(signal.SIGTERM)
    first.wait()
    wanted = ["n1", "n2", "n5" if CONTROL else "n3"]
    code, out, _ = net.text("ns", "move", "orders", "--to", ",".join(wanted), "--config", configs(net))
    time.sleep(20)
    members = sorted(net.ok("ns", "show", ns)[0]["members"])
finish(
    code == 0 and members != wanted,
    f"`ns move` exits {code} with {out.strip()!r}, and 20 s later the members are {members}",
)
