"""Repeating a saved `ns set --extend` under its ID must add nothing to the log.

A lot has a bid. Its owner sets an extension, brings the close forward, and repeats the first command.
With --control the lot has no bid.
"""

from restorekit import *

with Network() as net:
    net.create("lot", "--close-at", "1h")
    CONTROL or net.ok("write", "lot", "a bid")
    extend = ("ns", "set", "lot", "--extend", "2h", "--id", "soft close")
    first = net.ok(*extend)[0]["seq"]
    net.ok("ns", "set", "lot", "--close-at", "1m")
    last = net.ok("read", "lot")[-1]["seq"]
    again = net.ok(*extend)[0]["seq"]
    added = [entry["data"] for entry in net.ok("read", "lot") if entry["seq"] > last]
finish(added != [], f"the command is saved at {first} and its repeat at {again}, which adds {added}")
