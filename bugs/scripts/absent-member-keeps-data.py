"""Four nodes. While one member is down, `ns move` puts a namespace of 300 MiB on the other three, and the old committee
takes 150 MiB more, which is trimmed again. The member comes back, and the owner then deletes the moved namespace.
Does the member give the space back? --control leaves the member running."""

from shelfkit import *

with Net(4, found=("--no-tickets", "--members", "3")) as net:
    ns, client = net.create("big"), net.client(timeout=60)
    shown = net.ok("ns", "show", ns)[0]
    neighbour = next(
        name
        for i in range(99)
        if net.ok("ns", "show", net.create(name := f"n{i}"))[0]["committee"] == shown["committee"]
    )
    with client.writer("big") as writer:
        for _ in range(300):
            writer.write(b"secret bid " * 95_000)
    leader = net.leader(ns)
    victim = next(n for n in net.nodes if n is not leader and f'"{n.name}"' in json.dumps(shown["members"]))
    others = [node for node in net.nodes if node is not victim]
    if not wait(lambda: used_mib(victim) > 290, 20):
        give_up("the member lacks the data")
    time.sleep(2)
    CONTROL or victim.stop()
    configs = [flag for node in others for flag in ("--config", node.config)]
    net.ok("ns", "move", ns, "--to", ",".join(n.name for n in others), *configs, "--timeout", "60s")
    with client.writer(neighbour) as writer:
        for _ in range(150):
            writer.write(bytes(1 << 20))
    client.trim(neighbour, 1000)
    CONTROL or victim.start()
    if not wait(lambda: (held := seats(victim)) and all(s["leader"] and not s["catching_up"] for s in held), 30):
        give_up("the member did not come back")
    time.sleep(3)
    print("members now:", net.ok("ns", "show", ns)[0]["members"], "; delete:", net.ok("ns", "delete", ns)[0]["outcome"])
    freed = lambda: all(used_mib(node) < 140 for node in net.nodes)
    if not wait(freed, 25):
        victim.stop(), victim.start()
        wait(freed, 15)
    copies = (
        sum(path.read_bytes().count(b"secret bid ") for path in (victim.data / "journal").glob("*.segment")) // 95_000
    )
    finish(
        used_mib(victim) >= 200,
        f"{victim.name} sits on {[s['committee'] for s in seats(victim)]}, and holds {used_mib(victim)} MiB with {copies} of the "
        f"300 deleted payloads; the others hold {[used_mib(node) for node in others]} MiB",
    )
