"""One member of three is dead, so the operator moves a namespace to its own three nodes with `ns move`, on the leader's machine.
The leader is restarted a second later. `ns move` exits 0, but nothing is pinned, and the balancer then copies the namespace to
other operators' nodes. Default settings.

With --control the leader is restarted only once `ns move` has returned."""

from operatorkit import *

with Network(3) as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "one")
    shown = lambda: net.ok("ns", "show", ns, "--timeout", "30s")[0]
    wait(lambda: shown()["own_committee"], 30) or setup_failed("no committee of its own")
    first = list(net.nodes)
    chosen = [join(net, f"fra{number}", operator="op-fra", site="fra") for number in range(1, 4)]
    names = sorted(node.name for node in chosen)
    members = lambda: sorted(shown()["members"])

    def seat():
        held = [one for node in running(net) for one in node.status()["replicas"] if len(one["committee"]) > 60]
        return max(held, key=lambda one: one["applied"])

    time.sleep(12)
    leader = net.leader(ns)
    dead = next(node for node in first if node is not leader and node.name in members())
    dead.stop(signal.SIGKILL)
    time.sleep(3)
    leader = net.leader(ns)
    move = net.spawn(
        "ns",
        "move",
        ns,
        "--to",
        ",".join(names),
        "--config",
        leader.config,
        "--timeout",
        "60s",
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    wait(lambda: set(seat()["aim"]) == {key_of(node) for node in chosen}, 20) or setup_failed("the move did not begin")
    move.wait() if CONTROL else time.sleep(0.5)
    leader.stop(), leader.start()
    said = move.communicate()[0].strip()
    dead.start()
    pinned = seat()["pinned"]
    print(f"`ns move` exited {move.returncode}: {said}; pinned is {pinned}", flush=True)
    wait(lambda: members() != names, 60)
    time.sleep(5)
    now = members()
finish(
    move.returncode == 0 and now != names,
    f"`ns move` exited {move.returncode} with '{said}'. The members are now {now}; pinned was {pinned}",
)
