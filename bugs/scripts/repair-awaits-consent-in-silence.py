"""As two-small-disks-starve-repair, but the large node shares an operator with a member, so its seat needs consent.
The leader must say which move that is, and the move must then mend the committee.

With --control the large node has an operator of its own."""

import re

from smalldiskkit import *

with Net(3, before_start=own_address) as net:
    ns, leader, dead = retire_a_member(net, lambda leader: {"operator": f"op-{leader.name}"})
    is_mended = lambda: key_of(dead) not in seat_of(leader)["members"]
    asked = lambda: re.findall(rf"committee {ns[:8]}.*`keelway ns consent NS --to (\S+)`", leader.log())
    wait(lambda: is_mended() or asked(), 330) or finish(True, f"{dead.name} keeps its seat, and nothing says why")
    if said := asked():
        net.ok("ns", "move", ns, "--to", said[-1], "--config", leader.config, "--timeout", "60s")
    wait(is_mended, 60) or finish(True, f"the move to {said} has not mended the committee")
finish(False, f"the committee is mended, and the leader asked for consent to {said}")
