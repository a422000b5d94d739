"""A member of a 200 MB namespace's committee dies and is retired. Three nodes could take its seat: two whose disks are too small, each at a site
of its own and with a 24 Mbit/s link, and a large one that shares a site with a member. The repair fills the small ones in turn without end, and never
takes the large one, so the committee stays at two live members. Default settings.

With --control the large node has a site of its own."""

from shelfkit import *
from operatorkit import join, key_of

SMALL = {"s1": "127.0.0.8", "s2": "127.0.0.9"}
tc = lambda line: subprocess.run(["tc", *line.split()], check=True, stderr=subprocess.DEVNULL)


def own_address(node):
    if node.name in SMALL:
        node.config.write_text(
            node.config.read_text().replace("[peers]\n", f'[peers]\ndial_from = "{SMALL[node.name]}"\n')
        )


with Net(3, before_start=own_address) as net:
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
    join(net, "large", site=None if CONTROL else leader.name)
    time.sleep(25)
    dead.stop(signal.SIGKILL)
    net.ok("node", "retire", dead.name, "--key", f"op-{dead.name}", "--timeout", "30s")
    names, began, tried = {key_of(node): node.name for node in net.nodes}, now(), []
    seat = lambda: next(one for one in leader.status()["replicas"] if len(one["committee"]) > 60)
    while now() - began < 280 and key_of(dead) in (held := seat())["members"]:
        for name in {names[key] for key in held["aim"] if key not in held["members"]}:
            if not tried or tried[-1][0] != name:
                tried.append((name, round(now() - began), f"term {held['term']}"))
        time.sleep(0.3)
    members = sorted(names[key] for key in seat()["members"])
finish(
    dead.name in members,
    f"{dead.name} was retired {now() - began:.0f} s ago. The members are {members}. The repair turned to {tried}",
)
