"""A plan that was signed and never applied must not cost a committee that has all its disks anything.

The stewards sign a plan for a namespace's three members, which then return, so it is dropped. Later the power fails
everywhere, and the roster's committee alone loses its disks. With --control the first plan is never signed.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    site = [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", site)
    settle(net, "after the move")
    nightly = back_up(net, site[0])
    cut_power(site)
    plan(net, str(nightly), "--lost", "n4,n5,n6")[0] and setup_failed("the first plan failed")
    CONTROL or net.ok("sign", "plan", "--key", "steward")
    power_on(site)
    settle(net, "after the return")
    saved = save(net, "saved", 20)

    time.sleep(1)
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes[1:3])
    made = recover(net, flags=("--never-applied", "1"))
    kept_children = [child for new in made["committees"] for child in new["keeps"]]
    kept = read_at(net, site[0], seconds=20) or {}
    written = net.run("write", "orders", "next", "--timeout", "20s")[1][0]
finish(
    kept != saved or written["outcome"] != "saved",
    f"the plan keeps {len(kept_children)} children, {len(kept)} of {len(saved)} saved writes remain, "
    f"and the next is {written['reason'] or 'saved'}",
)
