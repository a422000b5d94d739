"""A follower that returns over distant links to a committee under load. Importing this puts a delay before each node."""

from shelfkit import *

WATCH, slow = int(os.environ.get("WATCH", 55)), [0]
plain = Node.init


def init(node, *flags):
    node.delay = Delay(node.peer, lambda: slow[0])
    args = [
        "--name",
        node.name,
        "--site",
        node.name,
        "--operator",
        f"op-{node.name}",
        "--notes",
        node.notes,
        *flags,
        "--peers-listen",
        f"127.0.0.1:{node.peer}",
        "--peers-advertise",
        f"127.0.0.1:{node.delay.port}",
        "--clients-listen",
        f"127.0.0.1:{node.client}",
        "--clients-advertise",
        node.url,
        "--admin-listen",
        f"127.0.0.1:{node.admin}",
    ]
    node.folder.mkdir(exist_ok=True)
    node.net.ok("node", "init", *args, cwd=node.folder)


Node.init = init


def judge_return(net, ns, one_way_s):
    """Writes 12 MB/s to `feed`, whose ID is `ns`, stops a follower for 15 s, and finishes the script with its fate."""
    slow[0], leader = one_way_s, net.leader(ns)
    victim = next(node for node in net.nodes if node is not leader)
    committee = net.ok("ns", "show", ns)[0]["committee"]
    client, blob, sent, on = net.client([leader], timeout=30), os.urandom(16 << 10), [0], [True]

    def load():
        start = now()
        with client.writer("feed") as writer:
            while on[0]:
                writer.write(blob)
                sent[0] += 1
                time.sleep(max(0, start + sent[0] / 750 - now()))

    def behind():
        applied = [
            next((seat["applied"] for seat in seats(node) if seat["committee"] == committee), 0)
            for node in (leader, victim)
        ]
        return applied[0] - applied[1]

    def is_level():
        return behind() < 100 and not any(seat["catching_up"] for seat in seats(victim))

    if not wait(is_level, 20):
        give_up("the follower was behind before the stop")
    loader = background(load)
    victim.stop()
    time.sleep(15)
    victim.start()
    start, before, logged = now(), sent[0], len(victim.log())
    level = wait(is_level, WATCH)
    took, rate, gap = now() - start, (sent[0] - before) * len(blob) / 1e6 / (now() - start), behind()
    rounds = victim.log()[logged:].count("catching up")
    safe = net.run("node", "ok-to-stop", leader.name)[0]
    if not loader.is_alive() or rate < 9:
        give_up(f"the load fell to {rate:.1f} MB/s")
    on[0] = False
    loader.join(20)
    if not level:
        start = now()
        print(f"with the load ended: {'level' if wait(is_level, 30) else 'still behind'} after {now() - start:.0f} s")
    if os.environ.get("SHOW"):
        print(victim.log()[logged:])
    finish(
        not level,
        f"under {rate:.0f} MB/s the follower is {'level' if level else 'still not level'} after {took:.0f} s "
        f"({rounds} rounds of catch-up, {gap} batches behind, ok-to-stop {leader.name} exits {safe})",
    )
