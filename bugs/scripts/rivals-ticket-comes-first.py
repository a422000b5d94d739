"""A rival operator shows a ticket of 1 byte for an app to three nodes that do not hold the app yet. The app's namespace later moves
there, and its own operator leaves the network. Do its bids go on? In the control the rival's ticket is for another app."""

from operatorkit import *
import base64, stresslib

with Network(3, ("--members", "3")) as net:
    for name in ("host", "rival", "other"):
        net.key(name)
    net.ok("operator", "admit", "host", "--key", "steward"), net.ok("operator", "admit", "rival", "--key", "steward")
    time.sleep(1)
    net.create("lot", "--own-committee", "--ticket", net.text("ticket", "issue", "me", "--key", "host")[1].strip())
    tiny = net.text("ticket", "issue", "other" if CONTROL else "me", "--key", "rival", "--max-size", "1B")[1].strip()
    links = []
    for name in ("n4", "n5", "n6"):
        node = join(net, name, drained=True)
        wait(lambda: (seats(node) or {}).get("roster_size", 0) > 3, 10)
        links.append(stresslib.Socket(node.client))
        links[-1].send(b"\5" + base64.urlsafe_b64decode(tiny + "=="))
    for name in ("n4", "n5", "n6"):
        net.ok("node", "drain", name, "--undo", "--key", f"op-{name}")
    time.sleep(2)
    net.ok("ns", "move", "lot", "--to", "n4,n5,n6", "--config", configs(net), "--timeout", "30s")
    net.ok("write", "lot", "before")
    net.ok("operator", "remove", "host", "--key", "steward")
    time.sleep(3)
    code, lines, _ = net.run("write", "lot", "after", "--timeout", "4s")
finish(
    code,
    f"after the removal of the operator that gave the app its first ticket, a bid is {lines[-1]['outcome']} {lines[-1]['reason']}",
)
