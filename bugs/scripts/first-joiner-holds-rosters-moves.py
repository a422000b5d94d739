"""A move of the roster's committee must end once half of its outsiders have stored it, or `status` must give the true reason.

Five nodes join three founders, and take no seat. The first of them dies, and a founder is drained. Four of five outsiders
run. With --control the last of them dies instead.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    founder, later = net.nodes[0], [join(net, f"n{number}") for number in range(4, 9)]
    later[-1 if CONTROL else 0].stop(signal.SIGKILL)
    net.ok("node", "drain", founder.name, "--key", f"op-{founder.name}", "--timeout", "30s")
    has_ended = wait(lambda: not founder.status()["replicas"], 40)
    status = last(net.text("status")[1])
is_explained = later[0].name in status and "half of the nodes outside it" not in status
finish(not (has_ended or is_explained), f"the move {'ends' if has_ended else 'has not ended in 40 s'}: {status!r}")
