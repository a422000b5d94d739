"""One slow clock of three lets a bid land after the close, and an expired token read."""

import time

import keelway
from recordkit import CONTROL, call, main, until


def scene(net):
    a, slow, c = net.found(clocks={} if CONTROL else {1: -3600})
    owner = keelway.Key.generate()
    with keelway.connect(a.url, net.id, key=owner) as client:
        ns = client.create("lot")
        net.place(ns, [a, slow, c])
        closes = time.time() + 4
        client.close_at(ns, closes)
        token = owner.token(ns, expires=closes)
    for node in (a, slow, c):  # All three are stopped across the close. Two come back.
        node.stop()
    time.sleep(closes + 10 - time.time())
    a.start(), slow.start()
    until("two nodes serve", lambda: call(a.port, f"/v1/ns/{ns}?timeout=1s")[0] == 200)
    late = time.time() - closes
    with keelway.connect(a.url, net.id, key=owner, timeout=10) as client:
        try:
            bid = f"saved at {client.write(ns, 'late bid').seq}"
        except keelway.WriteError as error:
            bid = f"{type(error).__name__} {error.reason}"
    status, answer = call(a.port, f"/v1/ns/{ns}/entries?token={token}&timeout=3s")
    read = f"read {len(answer['entries'])} entries" if status == 200 else f"got {status} {answer.get('code')}"
    stands = bid.startswith("saved") or status == 200
    return (
        stands,
        f"{'FAULT' if stands else 'ok'}: {late:.0f} s after the close, a bid was {bid}, and a token that expired then {read}",
    )


main(scene)
