"""A disk is replaced, and `ok-to-stop` is asked about the next node, on a network of 2,300 namespaces with their own committees.

So that the order of repair is the same in every run, n1 reviews slowly and leads the 100 highest IDs, and n2 leads the rest.
With --control there are 1,600, and the rest is the same.
"""

from operatorkit import *

keelway = python_sdk()
COUNT, HIGH = 1600 if CONTROL else 2300, 100
pace = lambda node: repair(review_every="10m" if node.name == "n1" else "1s", balance=False)(node)
with Network(3, ("--no-tickets", "--own-committees"), pace) as net:
    n1, n2, n3 = net.nodes
    with keelway.connect([n1.url], net.id, key=own_key(net)) as client:
        names = sorted((f"lot-{number}" for number in range(COUNT)), key=client.namespace)
    total = lambda node: (seats(node) or {"total": 0})["total"]

    def lead_all(node, but=()):
        def ask():
            astray = [
                one["committee"]
                for one in node.status()["replicas"]
                if not one["leads"] and one["committee"][:64] not in but
            ]
            for committee in astray:
                for other in net.nodes:
                    admin(other, "/transfer", {"committee": committee, "to": key_of(node)})
            return not astray

        wait(ask, 20) or setup_failed(f"{node.name} does not lead")

    def create(names, seats_after):
        made = net.ok("ns", "create", "-", "--timeout", "60s", stdin="\n".join(names))
        wait(lambda: min(map(total, net.nodes)) >= seats_after, 60) or setup_failed(
            f"only {list(map(total, net.nodes))} seats"
        )
        return [one["ns"] for one in made]

    lead_all(n1)
    high = create(names[-HIGH:], HIGH + 2)
    lead_all(n1)
    lead_all(n2, but=high)
    create(names[:-HIGH], COUNT + 2)
    lead_all(n2, but=high)

    new_disk(n3)
    time.sleep(20)
    # The review can leave some out for ever (see repair-skips-committees), so the operator finishes those of n2.
    for one in n2.status()["replicas"]:
        if one["leads"] and one["generation"] == 0:
            admin(n2, "/move", {"committee": one["committee"], "nodes": one["members"]})
    wait(lambda: total(n3) >= COUNT + 2 - HIGH, 30) or setup_failed(f"n3 has only {total(n3)} seats back")
    approved = wait(lambda: net.text("node", "ok-to-stop", "n2")[0] == 0, 15)
    held, codes = total(n3), []
    print("status:", net.text("status")[1].strip().replace("\n", "; "))
    if approved:
        n2.stop()
        codes = [net.run("write", ns, "x", "--node", n1.url, "--timeout", "8s")[0] for ns in high[-2:]]
finish(
    any(codes),
    f"with {held} of n3's {COUNT + 2} seats back, `ok-to-stop n2` says yes: {bool(approved)}; writes after that stop exit {codes}",
)
