"""An app creates 1,000 namespaces with `--own-committee`, and their leader is then restarted with SIGTERM. Default settings.

With --control it is not restarted. The script counts seats, since any request for a namespace would start its carve-out.
"""

from operatorkit import *

with Network() as net:
    leader = net.leader(net.create("first"))
    made = net.ok("ns", "create", "-", "--own-committee", stdin="".join(f"lot{at}\n" for at in range(1000)))
    if not CONTROL:
        leader.stop()
        leader.start()
    own = lambda: seats(leader)["total"] - 1
    wait(lambda: own() == len(made), 45)
    count, status = own(), net.text("status")
finish(count < len(made), f"{count} of {len(made)} saved namespaces have their own committee; status exits {status[0]}")
