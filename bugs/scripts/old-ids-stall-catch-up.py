"""A namespace with a retention has had IDS small writes in its life, and now takes 12 MB/s. Links between nodes have a
round trip of 100 ms. One follower is stopped for 15 s. Does it catch up while the load goes on?
--control gives that past to another namespace, and is the same in all else."""

from shelfkit import *

IDS, WATCH, slow = int(os.environ.get("IDS", 1_500_000)), int(os.environ.get("WATCH", 55)), [0]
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
with Net() as net:
    ns = net.create("feed", "--max-size", "5MB")
    net.create("other", "--max-size", "5MB")
    start, past = now(), "other" if CONTROL else "feed"
    (net.home / "lines").write_text("x\n" * (IDS // 4))
    fills = [
        net.spawn(
            "write", past, "--lines", "--timeout", "60s", stdin=open(net.home / "lines"), stdout=subprocess.DEVNULL
        )
        for _ in range(4)
    ]
    if not wait(lambda: all(one.poll() is not None for one in fills), 85) or any(one.returncode for one in fills):
        give_up(f"the past was not written in time: {[one.poll() for one in fills]}")
    print(f"{IDS} writes to `{past}` in {now() - start:.0f} s", flush=True)
    slow[0], leader = 0.05, net.leader(ns)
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
