"""A repair that has two small disks on thin links to choose from, and a large one."""

from shelfkit import *
from operatorkit import join, key_of

SMALL = {"s1": "127.0.0.8", "s2": "127.0.0.9"}
tc = lambda line: subprocess.run(["tc", *line.split()], check=True, stderr=subprocess.DEVNULL)


def own_address(node):
    if node.name in SMALL:
        node.config.write_text(
            node.config.read_text().replace("[peers]\n", f'[peers]\ndial_from = "{SMALL[node.name]}"\n')
        )


def retire_a_member(net, like):
    """Returns a 200 MB namespace, its leader and the retired member. `like` says what the large node shares with the leader."""
    plain = net.ok

    def ok(*args, **how):
        if args[:2] == ("node", "init") and how["cwd"].name in SMALL:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=680m,mode=700", "disk", how["cwd"]], check=True)
            net.mounts.append(how["cwd"])
        return plain(*args, **how)

    net.ok = ok
    ns = net.create("big", "--own-committee")
    with net.client() as client:
        for _ in range(200):
            client.write("big", bytes(1_000_000))
    small = [join(net, name) for name in SMALL]
    tc("qdisc add dev lo root handle 1: htb")
    for number, node in enumerate(small, 1):
        tc(f"class add dev lo parent 1: classid 1:{number} htb rate 24mbit")
        tc(f"filter add dev lo parent 1: u32 match ip dst {SMALL[node.name]} flowid 1:{number}")
        tc(f"filter add dev lo parent 1: u32 match ip dport {node.peer} 0xffff flowid 1:{number}")
    leader = net.leader(ns)
    dead = next(node for node in net.nodes[:3] if node is not leader)
    join(net, "large", **({} if CONTROL else like(leader)))
    time.sleep(25)
    dead.stop(signal.SIGKILL)
    net.ok("node", "retire", dead.name, "--key", f"op-{dead.name}", "--timeout", "30s")
    return ns, leader, dead


def seat_of(leader):
    return next(one for one in leader.status()["replicas"] if len(one["committee"]) > 60)
