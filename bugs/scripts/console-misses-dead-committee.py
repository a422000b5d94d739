"""A namespace has a committee of its own, which has never moved. The shared committees move to other nodes, and then all three of its members die.
`status` names the committee. The console must show it too, and not call every committee healthy. With --control one member stays up."""

from operatorkit import *

with Network(6, found=("--no-tickets", "--members", "3"), before_start=repair(balance=False)) as net:
    ns = net.create("lot", "--own-committee")
    wait(lambda: net.ok("ns", "show", "lot")[0]["own_committee"], 30) or setup_failed("it got no committee")
    time.sleep(3)
    members = net.ok("ns", "show", "lot")[0]["members"]
    others = [node for node in net.nodes if node.name not in members]
    shared = lambda: [one for one in net.ok("status")[0]["committees"] if not one["committee"].startswith(ns)]
    for one in shared():
        leader = next(node for node in net.nodes if node.name == one["leader"])
        admin(leader, "/move", {"committee": one["committee"], "nodes": [key_of(node) for node in others]})
    has_moved = lambda: not any(set(one["members"] + one["outgoing"]) & set(members) for one in shared())
    wait(has_moved, 60) or setup_failed("the shared committees did not move")
    time.sleep(5)
    for node in [node for node in net.nodes if node.name in members][CONTROL:]:
        node.stop(signal.SIGKILL)
    code, [status], _ = net.run("status")
    code == 4 or setup_failed("status finds a quorum")
    for _ in range(10):
        shown = [json.loads(get(f"{node.url}/console/overview.json")[1])["health"] for node in others]
        time.sleep(1)
finish(
    any(set(health) == {"healthy"} for health in shown),
    f"status finds {len(status['stalled'])} of {len(status['committees'])} committees without a quorum; the consoles show {shown}",
)
