"""An admin of the owner's payroll, who cannot make admins there, lists it in a catalog by hand. Its friend is an admin of
that app. The owner revokes the first key in the payroll and bans it from the app, both with `--grants fall`.
That ban must not make the friend an admin of the payroll.

--control lists nothing.
"""

from catalogkit import *

with Network() as net:
    keys(net, "rogue", "friend")
    payroll = net.create("payroll")
    net.ok("write", payroll, "the salaries")
    net.ok("grant", payroll, "rogue", "--role", "admin")
    net.create("lot", "--app", "house")
    net.ok("grant", "house", "rogue")
    net.ok("app", "grant", "house", "friend", "--role", "admin")
    CONTROL or net.ok("write", "house", json.dumps({"ns": payroll, "name": "lot-2"}), "--key", "rogue")
    net.ok("revoke", payroll, "rogue", "--grants", "fall")
    reads(net, payroll, "friend") and setup_failed("the friend reads before the ban")
    told = net.text("app", "revoke", "house", "rogue", "--grants", "fall")
    has_read, has_closed = reads(net, payroll, "friend"), answered(net, "ns", "close", payroll, "--key", "friend")
finish(
    has_read or has_closed, f"the ban gave {told}; the friend reads the payroll: {has_read}, closes it: {has_closed}"
)
