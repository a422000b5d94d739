"""`recover apply` must not replace a committee that has come back whole, and that the rest of the network can hear.

A namespace's three members lose power, and a plan names them lost. They return while the stewards sign, and save twenty
writes. `status` shows every committee healthy, and the plan is then applied. With --control it is not.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    site = [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", site)
    saved = save(net, "before", 5)
    settle(net, "after the move")
    time.sleep(2)
    nightly = back_up(net, site[0])
    cut_power(site)
    code, _, why = plan(net, str(nightly), "--lost", "n4,n5,n6")
    code and setup_failed(why)
    power_on(site)
    saved |= save(net, "after", 20)
    settle(net, "after the return")
    net.ok("sign", "plan", "--key", "steward")
    code = None if CONTROL else net.text("recover", "apply", "plan", "--timeout", "20s")[0]
    kept = read_at(net, net.nodes[0], seconds=20) or {}
finish(kept != saved, f"`apply` exits {code}, and the log has {len(kept)} of {len(saved)} saved writes")
