"""A new leader repairs a quiet namespace's committee as if it had asked for no placement.

Five nodes with default settings, so committees of five. 600 private namespaces ask for three members at sites n1, n2 and n3, and get them.
They go quiet, and n1 and n2 are restarted in turn with SIGTERM. With --control no node is restarted.
"""

from quorumkit import *
import keelway

COUNT, ASKED = 600, "n1,n2,n3"
with cluster(5, members=5) as net:
    inside, outside = net.nodes[:3], net.nodes[3:]
    lots = [
        one["ns"]
        for one in net.ok(
            "ns", "create", "-", "--members", "3", "--sites", ASKED, stdin="".join(f"lot{i}\n" for i in range(COUNT))
        )
    ]
    own = {ns + "/256" for ns in lots}

    def placed():
        led = {
            name
            for node in inside
            for name, seat in seats(node).items()
            if seat["leads"] and not seat["learners"] and not seat["outgoing"]
        }
        return (own & led) - {name for node in outside for name in seats(node)}

    wait(lambda: len(placed()) == COUNT, 60)
    need(len(own := placed()) > COUNT * 0.9, f"the namespaces are placed as they ask: {len(own)}")
    lots = [name[:64] for name in own]
    with keelway.connect(
        [node.url for node in inside], net.id, key=keelway.Key.load(net.home / "home/keys/me.key")
    ) as client:
        for ns in lots:
            client.write(ns, f"SECRET-{ns}")

    def copied():
        disks = b"".join(
            path.read_bytes() for node in outside for path in (node.folder / "data/journal").glob("*.segment")
        )
        return len({part[:64] for part in disks.split(b"SECRET-")[1:]})

    time.sleep(20)
    need(placed() == own and not copied(), "they stay in place")
    voters = set()
    for node in inside[:2]:
        if not CONTROL:
            node.stop()
            need(node.start(), "the restart")
        end = now() + 20
        while now() < end:
            voters |= {
                name
                for one in outside
                for name, seat in seats(one).items()
                if name in own and key_of(one) in seat["members"]
            }
            time.sleep(0.1)
        print(
            f"after {node.name}: {len(voters)} have had a voter outside, and {len(own - placed())} are out of place now"
        )
    leaked = copied()
finish(
    bool(leaked),
    f"of {len(own)} private namespaces that ask for three members at {ASKED}, {len(voters)} got voters at other sites, and {leaked} have their payload on a disk there",
)
