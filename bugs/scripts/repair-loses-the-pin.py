"""An operator has moved a namespace to five of its own nodes with `ns move`. One of them fails for good. The operator retires it, and about 2 s later
drains another. Only those two may be replaced, but the committee then leaves the other three as well. Default settings.

With --restart there is no drain: the leader is restarted instead. With --control the operator waits 10 s between the two steps."""

from operatorkit import *

RESTART = "--restart" in sys.argv
with Network(5, found=("--no-tickets", "--members", "5")) as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "one")
    chosen = [join(net, f"fra{number}", operator="op-fra", site="fra") for number in range(1, 6)]
    members = lambda: sorted(net.ok("ns", "show", ns, "--timeout", "30s")[0]["members"])

    def seat():
        held = [one for node in running(net) for one in node.status()["replicas"] if len(one["committee"]) > 60]
        return max(held, key=lambda one: one["applied"])

    net.ok("ns", "move", ns, "--to", ",".join(node.name for node in chosen), "--config", configs(net), limit=90)
    time.sleep(12)
    leader = net.leader(ns)
    dead, second, *_ = [node for node in chosen if node is not leader]
    seat()["pinned"] or setup_failed("the move was not pinned")
    dead.stop(signal.SIGKILL)
    time.sleep(15)
    net.ok("node", "retire", dead.name, "--key", "op-fra")
    began = time.monotonic()
    wait(lambda: key_of(dead) not in seat()["aim"], 30) or setup_failed("the repair did not begin")
    time.sleep(10 if CONTROL else 0.3)
    print(f"{time.monotonic() - began:.1f} s after the retirement, pinned is {seat()['pinned']}", flush=True)
    if RESTART:
        leader.stop(), leader.start()
    else:
        net.ok("node", "drain", second.name, "--key", "op-fra")
    must_stay = {node.name for node in chosen if node is not dead and (RESTART or node is not second)}
    wait(lambda: not must_stay <= set(members()), 60)
    time.sleep(10)
    now, pinned = members(), seat()["pinned"]
finish(
    not must_stay <= set(now),
    f"{sorted(must_stay)} were chosen and are well; the members are {now}; pinned is {pinned}",
)
