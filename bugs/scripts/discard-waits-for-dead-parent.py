"""In a network that was once recovered, a node that holds a stalled parent can never join a child that it saw no birth of.

Six nodes are put back from copies once, and recovered. Nothing is lost. n3 leaves the shared committee and returns to it.
While n3 is off, `orders` moves to n4, n5 and n6. n1 and n2 then die, so the shared committee stalls, and n3 starts. `orders` is moved from n6 to n3.
With --control there is no recovery.
"""

from restorekit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    n4, n5, n6 = [join(net, f"n{number}") for number in (4, 5, 6)]
    via = ("--node", n4.url)
    ns = net.create("orders", "--public")

    if not CONTROL:
        copy_folders(net, "backup")
        restore(net, "backup", "orders")

    for members in [n1, n2, n4], [n1, n2, n3]:
        move(net, "00/0", members, 40) or setup_failed("the shared committee does not move")
        time.sleep(3)
    settle(net, "after n3's return")
    n3.stop()
    net.ok("ns", "move", "orders", "--to", "n4,n5,n6", "--config", configs(net), "--timeout", "60s", *via)
    time.sleep(3)
    n1.stop(signal.SIGKILL), n2.stop(signal.SIGKILL)
    n3.start()
    time.sleep(8)
    net.ok("write", ns, "saved", *via)
    has_moved = move(net, f"{ns}/256", [n3, n4, n5], 60)
    seats = [(seat["committee"][:4], seat["applied"], seat["catching_up"]) for seat in n3.status()["replicas"]]
    if not has_moved:
        n1.start(), n2.start()
        print("once n1 and n2 are back, the move ends:", bool(move(net, f"{ns}/256", [n3, n4, n5], 30)))
finish(
    not has_moved,
    f"the move to n3 ended within 60 s: {bool(has_moved)}. n3's seats (committee, applied, copying): {seats}",
)
