"""A namespace is pinned to n1, n2 and n3. `ns move` to a wrong node runs on the leader's machine, with that node's settings only, as the manual
says. The lead passes to another node while that node stalls for 3 s. There an operator calls the move off, which exits 0. When the lead comes back to the first
node, as the second is restarted, the first command tells it of its move again. `balance` is off, to rule out the balancer.

With --control the first command is interrupted before the move back."""

from operatorkit import *


def behind_thin_link(node):
    relay = Relay(node.peer, up_bytes_per_s=1_000_000)
    node.net.ok("node", "init", "--peers-advertise", f"127.0.0.1:{relay.port}", cwd=node.folder)
    repair(balance=False)(node)


with Network(before_start=repair(balance=False)) as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "--lines", stdin=("x" * 100_000 + "\n") * 200)
    first = list(net.nodes)
    net.before_start = behind_thin_link
    wrong = join(net, "wrong")
    move = lambda names, node: ("ns", "move", ns, "--to", names, "--config", node.config)
    members = lambda: sorted(net.ok("ns", "show", ns, "--timeout", "30s")[0]["members"])
    home = net.leader(ns)
    net.ok(*move("n1,n2,n3", home))
    mistake = net.spawn(*move("n1,n2,wrong", home))
    wait(lambda: seats(wrong)["total"], 20) or setup_failed("the first move did not begin")
    home.child.send_signal(signal.SIGSTOP), time.sleep(3), home.child.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    other = net.leader(ns)
    other is not home or setup_failed("the lead did not pass")
    CONTROL and (mistake.terminate(), mistake.wait())
    code, out, err = net.text(*move("n1,n2,n3", other))
    code == 0 or setup_failed(f"the move back failed: {err}")
    time.sleep(1)
    restarts = 0
    while (leader := net.leader(ns)) is not home and restarts < 6:
        leader.stop(), leader.start()
        restarts += 1
    leader is home or setup_failed("the lead did not come back")
    wait(lambda: "wrong" in members(), 40)
    now, ended = members(), mistake.poll()
finish(
    "wrong" in now,
    f"the move back exits {code} with {out.strip()!r}; after {restarts} more restarts the members are {now} (first command: {ended})",
)
