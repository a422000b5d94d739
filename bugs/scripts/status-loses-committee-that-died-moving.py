"""`status` and the console lose a dead committee if it died while it was moving to its parent's leader.

A namespace has a committee of its own on three nodes, which has never moved, and the shared committees are on the three others. It is asked to move to two of those
and to n7, which is down, so the move waits. Its three members then die. With --control no move is asked for.
"""

from operatorkit import *

with Network(6, found=("--no-tickets", "--members", "3"), before_start=repair(balance=False)) as net:
    ns = net.create("lot", "--own-committee")
    wait(lambda: net.ok("ns", "show", "lot")[0]["own_committee"], 30) or setup_failed("it got no committee")
    time.sleep(3)
    members = net.ok("ns", "show", "lot")[0]["members"]
    dead = [node for node in net.nodes if node.name in members]
    others = [node for node in net.nodes if node.name not in members]
    shared = lambda: [one for one in net.ok("status")[0]["committees"] if not one["committee"].startswith(ns)]
    for one in shared():
        leader = next(node for node in net.nodes if node.name == one["leader"])
        admin(leader, "/move", {"committee": one["committee"], "nodes": [key_of(node) for node in others]})
    has_moved = lambda: not any(set(one["members"] + one["outgoing"]) & set(members) for one in shared())
    wait(has_moved, 60) or setup_failed("the shared committees did not move")
    n7 = join(net, "n7")
    time.sleep(3)
    n7.stop()
    if not CONTROL:
        to = [key_of(node) for node in (*others[:2], n7)]
        wait(
            lambda: admin(net.leader("lot"), "/move", {"committee": f"{ns}/256", "nodes": to})[0] == 200, 10
        ) or setup_failed("no move")
    for one in shared():
        for node in others:
            admin(node, "/transfer", {"committee": one["committee"], "to": key_of(others[0])})
    time.sleep(3)
    for node in dead:
        node.stop(signal.SIGKILL)
    for _ in range(12):
        shown = [json.loads(get(f"{node.url}/console/overview.json")[1])["health"] for node in others]
        time.sleep(1)
    code, text, _ = net.text("status", "--node", others[0].url)
    write = net.text("write", "lot", "a bid", "--timeout", "5s", "--node", others[0].url)[0]
    write == 4 or setup_failed(f"a write exits {write}")
finish(
    code == 0 or any(set(health) == {"healthy"} for health in shown),
    f"a write exits {write}; status exits {code} and says {text!r}; the consoles show {shown}",
)
