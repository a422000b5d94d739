"""A drained member must leave the roster's committee while four of its five outsiders run.

The fifth, which is dead, was the first to join. With --control it was the last.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    founder, later = net.nodes[0], [join(net, f"n{number}") for number in range(4, 9)]
    later[-1 if CONTROL else 0].stop(signal.SIGKILL)
    net.ok("node", "drain", founder.name, "--key", f"op-{founder.name}", "--timeout", "30s")
    has_ended = wait(lambda: not founder.status()["replicas"], 40)
finish(not has_ended, f"the move {'ends' if has_ended else 'has not ended in 40 s'}")
