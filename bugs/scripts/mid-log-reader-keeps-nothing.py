"""A reader that began in the middle of a recovered log must be told to undo only what a second recovery lost.

It starts after the first `Resume`. The second recovery uses the same backup as the first, so it loses that whole era.
With --control the reader starts at entry 1.
"""

import re

from closingkit import *

with Network(*THREE) as net:
    ns = net.create("orders")
    kept = max(save(net, "kept", 5))
    backup = take_backup(net, "night", ns)
    recover_from(net, backup, ns)
    first = min(save(net, "lost", 5))
    job = ("pipe", ns, "--cursor", "place", "--exec", "cat")
    net.text(*job, "--from", 1 if CONTROL else first)[0] and setup_failed("the first read fails")
    recover_from(net, backup, ns)
    save(net, "new", 8)
    code, _, why = net.text(*job)
place = re.search(f"{ns}:([0-9]+)", why)
finish(not place or int(place[1]) != kept, f"{kept} entries remain, and the reader exits {code}: {why.strip()}")
