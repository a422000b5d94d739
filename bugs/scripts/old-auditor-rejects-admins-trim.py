"""`verify` of 0.5.0 must not call a group's log unsound because one of its admins trimmed it.

With --control the owner trims.
"""

from restorekit import *

NEW, OLD = fieldnet.BIN, os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN")
with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.key("worker")
    group, export = net.create(f"group/ns/{net.create('lot')}/billing"), "group.export"
    net.ok("grant", group, "worker", "--role", "admin")
    net.ok("write", group, "place")
    net.ok("ns", "trim", group, "--below", "4", "--key", "me" if CONTROL else "worker")
    net.ok("export", group, "--out", export)
    use_binary(OLD)
    code, _, error = net.text("verify", export, "--network", net.id)
    use_binary(NEW)
finish(code != 0, f"the old client's `verify` exits {code}: {error}")
