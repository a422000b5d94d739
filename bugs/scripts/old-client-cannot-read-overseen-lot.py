"""A client of 0.5.0 must read a lot that a seller has created in an app.

With --control the catalog's owner creates it, so it has no overseers.
"""

from restorekit import *

NEW, OLD = fieldnet.BIN, os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN")
with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.key("seller")
    net.ok("ns", "create", "house")
    net.ok("grant", "house", "seller", "--role", "writer,reader")
    net.ok("ns", "create", "lot", "--app", "house", "--public", "--key", "me" if CONTROL else "seller")
    use_binary(OLD)
    code, _, error = net.text("read", "lot", "--timeout", "5s")
    use_binary(NEW)
finish(code != 0, f"the old client's read exits {code}: {error}")
