"""One slow clock of three lets a bid land after the close, though no node is ever restarted.

The leader of an idle lot is cut off for 5 s, and somebody tries one read through it. The cut heals, it leads again, and the
other right-clocked member is stopped. With --control nobody tries that read. --right-clocks keeps the read instead."""

import signal
import sys
import time

import keelway
from recordkit import CONTROL, call, main, until


def scene(net):
    a, slow, c = net.found(clocks={} if "--right-clocks" in sys.argv else {1: -3600})
    owner = keelway.Key.generate()
    with keelway.connect(c.url, net.id, key=owner) as client:
        ns = client.create("lot")
        committee = net.place(ns, [a, slow, c])
        time.sleep(1)
        closes = time.time() + 45
        client.close_at(ns, closes)
        token = owner.token(ns, expires=closes)
    time.sleep(20)
    net.cut([a], [slow, c])
    if not CONTROL:
        call(a.port, f"/v1/ns/{ns}?timeout=300ms")
    time.sleep(5)
    net.cut()
    level = lambda: (
        len(
            {
                (seat["term"], seat["leader"], seat["last_index"])
                for seat in (node.replica(committee) for node in net.nodes)
            }
        )
        == 1
    )
    until("the cut has healed", level, 60)
    net.place(ns, [a, slow, c])
    c.stop(signal.SIGTERM)
    time.sleep(max(32, closes + 10 - time.time()))  # What a has heard of c's clock counts for 30 s.
    late = time.time() - closes
    with keelway.connect(a.url, net.id, key=owner, timeout=10) as client:
        try:
            bid = f"saved at {client.write(ns, 'late bid').seq}"
        except keelway.WriteError as error:
            bid = f"{type(error).__name__} {error.reason}"
    status, answer = call(a.port, f"/v1/ns/{ns}/entries?token={token}&timeout=3s")
    read = f"read {len(answer['entries'])} entries" if status == 200 else f"got {status} {answer.get('code')}"
    print(f"log time is {time.time() - a.replica(committee)['log_time_ms'] / 1000:.1f} s behind")
    stands = bid.startswith("saved") or status == 200
    return (
        stands,
        f"{'FAULT' if stands else 'ok'}: {late:.0f} s after the close, a bid was {bid}, and a token that expired then {read}",
    )


main(scene)
