"""An app with a ticket for 1 MiB creates a namespace and reaches its quota. The nodes are killed and started again.
Does the quota still hold? The control stops them with SIGTERM."""

from rightskit import *

with Network(tickets=True) as net:
    ticket = net.text("ticket", "issue", "owner", "--key", "op-node1", "--max-size", "1MiB").stdout.decode().strip()
    ns = net.create("lot", "--open", "--ticket", ticket)

    def fill(count):
        link, bidder = Socket(net.nodes[0].port), Key()
        return sum(link.submit(bidder.write(ns, data(bytes(400_000))))[0] == "saved" for _ in range(count))

    before = fill(4)
    assert before == 2, "the quota holds at first"
    time.sleep(1)
    for node in net.nodes:
        node.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
    for node in net.nodes:
        node.start()
    for node in net.nodes:
        node.wait_ready()
    after = fill(50)
    limits = [
        app["max_bytes"]
        for node in net.nodes
        for app in json.loads(node.admin("/apps"))
        if app["app"] == net.owner.public.hex()
    ]
done(
    after > 0,
    f"a ticket for 1 MiB: {before} writes of 400 kB saved before the restart, and {after} of 50 more after it; "
    f"the nodes' limits are now {limits}",
)
