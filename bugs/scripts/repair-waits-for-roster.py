"""A committee that has seated a spare must bear a second death, though the roster's committee is down.

`orders` has its own committee on n4, n5 and n6. Two of the roster's three members die, and so does n6. Once a spare votes,
and 15 s more have passed, n5 dies. With --control the roster's members stay up.
"""

from decreekit import *

with Network(3, THREE, repair(balance=False, review_every="1s", dead_after="4s")) as net:
    n4, n5, n6 = own = [join(net, f"n{number}") for number in (4, 5, 6)]
    join(net, "n7")
    ns, via = net.create("orders"), ("--node", n4.url, "--timeout", "30s")
    move_namespace(net, "orders", own)
    settle(net, "after the move")
    time.sleep(3)
    cut_power([n6] if CONTROL else [*net.nodes[:2], n6])

    def has_spare() -> bool:
        seats = (seat for seat in n4.status()["replicas"] if seat["committee"] == f"{ns}/256")
        return any(set(seat["members"]) - set(map(key_of, own)) for seat in seats)

    wait(has_spare, 60) or setup_failed("no spare was seated")
    time.sleep(15)
    net.ok("write", ns, "before", *via)
    cut_power([n5])
    code, *said = net.text("write", ns, "after", *via)
finish(code != 0, f"with n4 and the spare up, a write that may take 30 s exits {code}: {last(''.join(said))}")
