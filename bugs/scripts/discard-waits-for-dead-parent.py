"""In a network that was once recovered, a node that holds a stalled parent can never join a child that it saw no birth of.

Six nodes are put back from copies once, and recovered. Nothing is lost. n3 leaves the shared committee and returns to it.
While n3 is off, `orders` moves to n4, n5 and n6. n1 and n2 then die, so the shared committee stalls, and n3 starts. `orders` is moved from n6 to n3.
n3 must come to vote. The move stays joint until n1 and n2 are back, since the roster must record it.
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
    child = f"{ns}/256"

    def votes() -> bool:
        move(net, child, [n3, n4, n5], 0)
        seats = (seat for seat in n3.status()["replicas"] if seat["committee"] == child)
        return any(key_of(n3) in seat["members"] and not seat["catching_up"] for seat in seats)

    has_joined = wait(votes, 60)
    net.ok("write", ns, "saved with n3", *via)
    n1.start(), n2.start()
    has_moved = move(net, child, [n3, n4, n5], 60)
finish(not (has_joined and has_moved), f"n3 voted while the parent was down: {has_joined}. The move ended: {has_moved}")
