"""Under 0.3.0 an app's namespace moves to three new nodes. After the upgrade another operator shows them a ticket of 1 byte for
that app. Do its bids go on? In the control the move comes after the upgrade."""

from operatorkit import *
import base64, stresslib

NEW = fieldnet.BIN
use_binary(os.environ.get("KEELWAY_LAST_BIN") or setup_failed("set KEELWAY_LAST_BIN"))
with Network(3, ("--members", "3")) as net:
    net.create("lot", "--ticket", net.text("ticket", "issue", "me", "--key", "op-n1")[1].strip())
    if CONTROL:
        upgrade(net, NEW)
    new = [join(net, name) for name in ("n4", "n5", "n6")]
    net.ok("ns", "move", "lot", "--to", "n4,n5,n6", "--config", configs(net), "--timeout", "30s")
    if not CONTROL:
        upgrade(net, NEW)
    net.ok("write", "lot", "before")
    tiny = net.text("ticket", "issue", "me", "--key", "op-n2", "--max-size", "1B")[1].strip()
    links = [stresslib.Socket(node.client) for node in new]
    for link in links:
        link.send(b"\5" + base64.urlsafe_b64decode(tiny + "=="))
    time.sleep(1)
    code, lines, _ = net.run("write", "lot", "after", "--timeout", "4s")
finish(code, f"after another operator's ticket of 1 byte, a bid is {lines[-1]['outcome']} {lines[-1]['reason']}")
