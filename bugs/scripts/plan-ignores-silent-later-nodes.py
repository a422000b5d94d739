"""A recovery must not pass over later nodes that the steward gives with `--node`, and that nobody has named lost.

n4, n5 and n6 join after the nightly backups, and `orders` moves to them. The founders lose their disks while those three are
stopped. Their URLs are in the steward's profile, and it gives n4's with `--node`.
If a command stops, they are started, and the steward tries again. With --control they run all along.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    founders = list(net.nodes)
    ns = net.create("orders")
    saved = save(net, "old", 5)
    files = nightly(net, founders)
    site = [join(net, f"n{number}") for number in (4, 5, 6)]
    move_namespace(net, "orders", site)
    settle(net, "after the move")
    saved |= save(net, "new", 20)
    stopped = [] if CONTROL else site
    for node in stopped:
        node.stop()
    cut_power(founders)
    power_on(founders, on_new_disks=founders)

    def attempt() -> str:
        code, made, why = make_plan(net, files, "--node", site[0].url)
        print("the plan", f"stops: {why}" if code else f"names lost: {made['lost']}", flush=True)
        return why if code else carry_out(net)

    why = attempt()
    power_on(stopped)
    why and (why := attempt()) and finish(True, f"with every node running: {why}")
    net.text("ns", "resume", ns, "--timeout", "10s")
    there = write_at(net, site[0], "through n4", ns)
    here = [
        write_at(net, founders[0], f"through n1 {number}", ns) for number in range(21 if there and not CONTROL else 0)
    ]
    print(
        f"a write through n4 is saved as {there}; the writes through n1 get that number too: {there in here}",
        flush=True,
    )
    for node in site:
        net.text("operator", "admit", node.operator, "--key", "steward", "--timeout", "20s")
        net.text("node", "add", node.folder / "card.toml", "--key", node.operator, "--timeout", "20s")
    saved |= {there: "through n4"} if there else {}
    got = wait(lambda: read_at(net, founders[0], ns, 10), 40) or {}
    kept = sum(got.get(seq) == text for seq, text in saved.items())
finish(
    kept < len(saved),
    f"{kept} of {len(saved)} saved writes are kept. All three members have their disks, and none was named lost",
)
