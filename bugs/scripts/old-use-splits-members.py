"""Under 0.2.0 a guest bids with an invitation made with `--expires 9999y`. The nodes are stopped by SIGTERM, one of them at once and
the others 6 s later, and upgrade as CHANGELOG.md says. Then one node is stopped, as ok-to-stop approves. In the control all wait 6 s."""

from operatorkit import *

NEW = fieldnet.BIN
use_binary(os.environ.get("KEELWAY_OLD_BIN") or setup_failed("set KEELWAY_OLD_BIN"))
with Network() as net:
    net.key("guest")
    net.create("lot"), net.create("neighbour")
    net.ok("write", "lot", "--lines", stdin="bid\n" * 20)
    time.sleep(6)
    first, second, third = sorted(net.nodes, key=lambda node: node is net.leader("lot"))
    invitation = net.text("invite", "lot", "guest", "--read", "--expires", "9999y")[1].strip()
    net.ok("write", "lot", "the guest's bid", "--key", "guest", "--invitation", invitation)
    time.sleep(6 if CONTROL else 0.05)
    first.stop()
    time.sleep(6)
    second.stop(), third.stop()
    use_binary(NEW)
    for node in net.nodes:
        node.start()
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum after the upgrade")
    before = net.text("write", "lot", "all three run")[0]
    wait(lambda: net.text("node", "ok-to-stop", second.name)[0] == 0, 20) or setup_failed("ok-to-stop says no")
    second.stop()
    after = [net.text("write", name, "two run", "--timeout", "10s")[0] for name in ("lot", "neighbour", "lot")]
    print(net.text("status")[1], *(line[:300] for node in net.nodes for line in complaints(node)[:2]), sep="\n")
finish(
    before or any(after),
    f"with three nodes a write exits {before}; after a stop that ok-to-stop approved, writes to lot, neighbour, lot exit {after}",
)
