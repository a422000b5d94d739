"""An app has a large ticket from one operator. Another operator, which runs no node, signs a ticket of 1 byte for that app and
shows it to the nodes. Do the app's bids go on, once it has shown its own again? In the control that ticket is for another app."""

from rightskit import *

with Network(tickets=True) as net:
    net.new_key("rival"), net.new_key("other")
    net.ok("operator", "admit", "rival", "--key", "steward")
    good = net.text("ticket", "issue", "owner", "--key", "op-node1").stdout.decode().strip()
    ns = net.create("lot", "--open", "--ticket", good)

    def bids():
        return [Socket(node.port).submit(Key().write(ns, data(b"bid")))[0] for node in net.nodes]

    assert bids() == ["saved"] * 3
    time.sleep(1)
    tiny = (
        net.text("ticket", "issue", "other" if CONTROL else "owner", "--key", "rival", "--max-size", "1B")
        .stdout.decode()
        .strip()
    )
    links = [Socket(node.port) for node in net.nodes]
    for link in links:
        link.send(b"\5" + base64.urlsafe_b64decode(tiny + "=="))
    time.sleep(1)
    net.ok("operator", "remove", "rival", "--key", "steward")
    net.run("ns", "create", "lot", "--ticket", good)
    after = bids()
done(
    after != ["saved"] * 3,
    f"after the rival's removal, and the app's showing its own 10 GiB ticket again, bids through each node: {after}",
)
