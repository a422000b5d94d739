"""The owner revokes an admin of its payroll, which is in no app. That key is still an admin of a catalog. It lists the
payroll there, and revokes the payroll's clerk in the catalog. The owner's ban of a third key from the app must not bar
the clerk from the payroll.

--control never makes that key an admin of the payroll.
"""

from catalogkit import *

with Network() as net:
    keys(net, "moderator", "clerk", "cheat")
    payroll = net.create("payroll")
    net.ok("grant", payroll, "moderator", "--role", "writer" if CONTROL else "admin")
    net.ok("revoke", payroll, "moderator", "--grants", "fall")
    net.ok("grant", payroll, "clerk")
    net.create("lot", "--app", "house")
    net.ok("app", "grant", "house", "cheat")
    net.ok("grant", "house", "moderator", "--role", "admin")
    time.sleep(30)
    net.ok("write", "house", json.dumps({"ns": payroll, "name": "lot-2"}), "--key", "moderator")
    # Its sweep fails, since the moderator has no rank in the lots.
    said = net.run("revoke", "house", "clerk", "--ungranted", "--key", "moderator")[1]
    said[0]["outcome"] == "saved" or setup_failed("the catalog does not take the revocation")
    told = net.text("app", "revoke", "house", "cheat")
    is_barred = not writes(net, payroll, "clerk")
finish(is_barred, f"the ban of another key gave {told}; the clerk is barred from the payroll: {is_barred}")
