"""A dead member is never replaced if the chosen newcomer's disk is too small, though another spare has room.

The committee holds 330 MB. Its member dies, and the only spare has 540 MB free, of which 256 MB are never used.
A second spare with room then joins. With --control the first spare has room too.
It needs root, for a tmpfs in a mount namespace of its own.
"""

from quorumkit import *
import keelway

if not os.environ.get("QUORUMKIT_MOUNTS"):
    need(subprocess.run(["unshare", "-m", "true"]).returncode == 0, "a mount namespace")
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "QUORUMKIT_MOUNTS": "1"})

REPAIR = 'review_every = "1s"\ndead_after = "5s"\nbalance = false'
with cluster(3, REPAIR) as net:
    ns = net.create("orders")
    head = net.leader(ns)
    dead = next(node for node in net.nodes if node is not head)
    with keelway.connect([head.url], net.id, key=keelway.Key.load(net.home / "home/keys/me.key")) as client:
        for _ in range(330):
            client.write(ns, os.urandom(1_000_000))
    disk = net.home / "n4" / "data"
    disk.mkdir(parents=True)
    size = "2000m" if CONTROL else "540m"
    need(
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "small", disk]).returncode == 0,
        "the tmpfs",
    )
    try:
        small = add_node(net, REPAIR)
        dead.stop(signal.SIGKILL)
        need(wait(lambda: seats(small), 30), "the first spare is chosen")
        roomy = add_node(net, REPAIR)
        replaced = wait(lambda: dead not in (members(net, ns) or [dead]), 60)
        own = net.create("own", "--own-committee")
        carved = wait(lambda: own + "/256" in seats(net.leader(own)), 10)
        print(
            "members:",
            [node.name for node in members(net, ns)],
            "dead:",
            dead.name,
            f"seats of {roomy.name}:",
            len(seats(roomy)),
        )
        print("a namespace that asks for its own committee gets one:", bool(carved))
        print(*(line[28:] for line in small.log().splitlines() if "too full" in line))
        print("status:", " / ".join(net.text("status")[1].strip().splitlines()))
    finally:
        subprocess.run(["umount", "-l", disk])
finish(
    not replaced,
    f"with `dead_after` at 5 s and a spare that has room, the dead member is replaced within 60 s: {bool(replaced)}",
)
