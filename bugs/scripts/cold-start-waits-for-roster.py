"""A committee whose members all return from a power cut with their disks must serve, though the roster's committee is down.

`orders` has its own committee on n4, n5 and n6. Two of the roster's three members die, and those three hosts reboot.
With --control the roster's members stay up.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    own = [join(net, f"n{number}") for number in (4, 5, 6)]
    ns, via = net.create("orders"), ("--node", own[0].url, "--timeout", "40s")
    move_namespace(net, "orders", own)
    settle(net, "after the move")
    time.sleep(3)
    CONTROL or cut_power(net.nodes[:2])
    net.ok("write", ns, "before", *via)
    cut_power(own)
    power_on(own)
    code, *said = net.text("write", ns, "after", *via)
finish(code != 0, f"with all its members back, a write that may take 40 s exits {code}: {last(''.join(said))}")
