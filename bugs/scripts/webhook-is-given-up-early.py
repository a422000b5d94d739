"""A webhook that answers 503 for 15 s must get its batch from a pipe whose --timeout is 22 s.

One that stays down must still end a pipe, once about all of its --timeout has passed.
With --control the first is down for 2 s, and the second may be given up at any time.
"""

from nightkit import *

tries = []


def status(_: bytes) -> int:
    tries.append(time.monotonic())
    return 503 if tries[-1] - tries[0] < (2 if CONTROL else 15) else 200


with Network(3) as net:
    net.create("orders")
    saved, hook = save(net, "bid", 5), Hook(status)
    code = net.text("pipe", "orders", "--to", hook.url, "--timeout", "22s")[0]
    took = time.monotonic() - tries[0]
    if code == 0:
        began, pipe = time.monotonic(), net.spawn("pipe", "orders", "--to", Hook(lambda _: 503).url, "--timeout", "10s")
        ends(pipe, 60) and pipe.returncode or finish(True, "a webhook that stays down does not fail the pipe")
        lasted = time.monotonic() - began
        CONTROL or lasted > 8 or finish(True, f"a webhook that stays down is given up after {lasted:.1f} of 10 s")
finish(
    code != 0 or hook.taken != saved,
    f"pipe exits {code} after {took:.1f} of its 22 s, and {len(hook.taken)} of 5 bids arrive",
)
