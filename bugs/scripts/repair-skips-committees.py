"""One node leads 300 committees. One of them has a member that is then retired, and must be replaced "at once".

`balance` is off, so that the retired node sits on that committee alone, as any two nodes of a large network share few.
With --control there are 200.
"""

from operatorkit import *

COUNT = 200 if CONTROL else 300
with Network(3, ("--no-tickets", "--own-committees"), repair(balance=False)) as net:
    made = net.ok("ns", "create", "-", "--timeout", "60s", stdin="".join(f"lot-{number}\n" for number in range(COUNT)))
    total = lambda node: (seats(node) or {"total": -1})["total"]
    wait(lambda: min(map(total, net.nodes)) >= COUNT + 2, 40) or setup_failed(
        f"only {list(map(total, net.nodes))} seats"
    )
    ns = max(one["ns"] for one in made if one["ns"] != net.id)
    leader = net.leader(ns)

    def leads_all():
        # It does from their births, unless a busy host has caused elections.
        astray = [one["committee"] for one in leader.status()["replicas"] if not one["leads"]]
        for committee in astray:
            for node in net.nodes:
                admin(node, "/transfer", {"committee": committee, "to": key_of(leader)})
        return not astray

    wait(leads_all, 20) or setup_failed("the leads are spread")
    other = next(node for node in net.nodes if node is not leader)
    n4 = join(net, "n4")
    net.ok("ns", "move", ns, "--to", f"{leader.name},{other.name},n4", "--config", configs(net), limit=30)
    wait(leads_all, 10) or setup_failed("the leads are spread")
    time.sleep(25)

    net.ok("node", "retire", "n4", "--key", "op-n4")
    began = time.monotonic()
    members = lambda: net.ok("ns", "show", ns)[0]["members"]
    wait(lambda: time.sleep(2) or "n4" not in members(), int(os.environ.get("PATIENCE_S", 90)))
    took, now = time.monotonic() - began, members()
    status = net.text("status")[1].strip().replace("\n", "; ")
finish(
    "n4" in now,
    f"{took:.0f} s after n4 was retired, with a free node to hand, the namespace's members are {now}; status: {status}",
)
