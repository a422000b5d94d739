"""Two jobs read two apps, and keep their places in one file. A lot of the second app was trimmed before its job first ran.
That run must give the lot's kept bids, since a first read starts at the earliest kept entry.

--control gives the second job a file of its own.
"""

from catalogkit import *

with Network() as net:
    net.create("vase", "--app", "house"), net.create("clock", "--app", "market")
    save(net, "early", 3, "vase")
    net.ok("ns", "trim", "clock", "--below", max(save(net, "old", 5, "clock")) + 1)
    save(net, "kept", 10, "clock")
    net.ok("pipe", "--app", "house", "--cursor", "places", "--exec", "cat >>got")
    told = net.text("pipe", "--app", "market", "--cursor", "own" if CONTROL else "places", "--exec", "cat >>got")
    got = (net.home / "got").read_text().count("kept ")
finish(got < 10, f"the second job's first run gives {told}, and {got} of the 10 kept bids")
