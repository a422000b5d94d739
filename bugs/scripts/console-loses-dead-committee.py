"""A namespace has a committee of its own, which has never moved, and the shared committees have moved to other nodes. All three of its members die, and
the consoles show that. One then comes back on a new disk. With --retire, all three are retired instead. The committee is as dead as before, so every
console must go on showing it, as `status` does. With --control the members only die."""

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
    time.sleep(5)

    others.append(join(net, "n7"))
    time.sleep(3)

    def consoles(seconds):
        for _ in range(seconds):
            shown = [json.loads(get(f"{node.url}/console/overview.json")[1])["health"] for node in others]
            time.sleep(1)
        return shown

    for node in dead:
        node.stop(signal.SIGKILL)
    print("dead:", consoles(8))
    if CONTROL:
        pass
    elif "--retire" in sys.argv:
        for node in dead:
            net.ok("node", "retire", node.name, "--key", f"op-{node.name}")
    else:
        shutil.rmtree(dead[0].folder / "data")
        dead[0].start("--new-disk") or setup_failed("--new-disk did not start: " + dead[0].log()[-300:])
    shown = consoles(40 if "--retire" in sys.argv else 10)
    code, [status], _ = net.run("status")
    code == 4 or setup_failed("status finds a quorum")
    write = net.text("write", "lot", "a bid", "--timeout", "5s")[0]
    write == 4 or setup_failed(f"a write exits {write}")
finish(
    any(set(health) == {"healthy"} for health in shown),
    f"a write exits {write}; status exits {code} and finds {len(status['stalled'])} of {len(status['committees'])} committees without a quorum; the consoles show {shown}",
)
