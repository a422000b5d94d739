"""A replaced committee that restarts must save nothing once it has reached a node with the decree for a review.

In a network of 80 nodes, the three members of `orders` are killed, named lost, replaced and retired. They start again
while their links to all nodes but one are down. That one holds the decree, and is in their address books. Three reviews
later a client writes through them. The node is one that all three ask late, which only makes certain what is usual in a
network of hundreds. With --control it is one that they ask early.
"""

from gossipkit import *

REVIEW_S = 5
FOUNDING = ("--no-tickets", "--members", "3")

with Network(80, FOUNDING, repair(balance=False, review_every=f"{REVIEW_S}s")) as net:
    keepers, others = net.nodes[:3], net.nodes[3:]
    move_all(net, keepers)
    salts = {node: salt(key_of(node)) for node in others}
    orders = {own: sorted(others, key=lambda node: rank(salts[own], salts[node])) for own in others[:12]}
    choices = [(trio, node) for trio in itertools.combinations(orders, 3) for node in others[12:]]
    pick = min if CONTROL else max
    lost, informed = pick(choices, key=lambda choice: min(orders[own].index(choice[1]) for own in choice[0]))

    net.create("orders")
    move_namespace(net, "orders", lost)
    save(net, "before", 3)
    elsewhere = {"KEELWAY_HOME": str(shutil.copytree(net.home / "home", net.home / "other-home"))}
    old = only(net, "old", lost, elsewhere)
    net.ok("profile", "use", only(net, "rest", keepers)[1])
    net.ok("node", "drain", informed.name, "--key", f"op-{informed.name}")
    time.sleep(2)
    files = [back_up(net, node) for node in (*lost, *keepers)]
    for node in lost:
        node.stop(signal.SIGKILL)
    named = [flag for node in lost for flag in ("--lost", node.name)]
    net.ok("recover", "plan", *files, *named, "--out", "plan", "--timeout", "5s")
    for step in ("sign", "plan", "--key", "steward"), ("recover", "apply", "plan"), ("ns", "resume", "orders"):
        net.ok(*step, "--timeout", "30s")
    saved = save(net, "in the new era", 3)
    for node in lost:
        net.ok("node", "retire", node.name, "--key", f"op-{node.name}")
    read_at(net, informed, seconds=20) or setup_failed("the informed node does not serve the new era")
    time.sleep(5 * REVIEW_S)

    cut(lost, [node for node in net.nodes if node not in (*lost, informed)])
    start_together(lost)
    began, again, ages = time.monotonic(), {}, {}
    time.sleep(3 * REVIEW_S)
    while (age := round(time.monotonic() - began)) < 10 * REVIEW_S:
        code, results, _ = net.run("write", "orders", f"at {age} s", *old, "--timeout", "5s", env=elsewhere)
        if code:
            break
        again[results[0]["seq"]], ages[results[0]["seq"]] = f"at {age} s", age
        time.sleep(2)
    mend()
    log = read_at(net, keepers[0], seconds=20) or {}
    saved.items() <= log.items() or finish(True, f"the new era's writes {saved} are not all in its log {log}")
    gone = [ages[seq] for seq, text in again.items() if log.get(seq) != text]
finish(
    bool(gone),
    f"the new era saved {list(saved)}, and the replaced members {list(again)}; with a review every {REVIEW_S} s, "
    f"those that they saved this many seconds after their start are not in the log: {gone}",
)
