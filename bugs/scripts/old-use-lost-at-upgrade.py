"""Under 0.2.0 a guest bids with an invitation made with `--expires 8900y`, and the nodes then get SIGTERM. The network upgrades as
CHANGELOG.md says, and a node that stops is started again, as its log says. The control waits 6 s before the SIGTERM."""

from operatorkit import *

NEW = fieldnet.BIN
use_binary(os.environ.get("KEELWAY_OLD_BIN") or setup_failed("set KEELWAY_OLD_BIN"))
with Network() as net:
    net.key("guest")
    net.create("lot")
    net.ok("write", "lot", "--lines", stdin="bid\n" * 20)
    time.sleep(6)
    invitation = net.text("invite", "lot", "guest", "--read", "--expires", "8900y")[1].strip()
    saved = net.ok(
        "write", "lot", "the guest's bid", "--key", "guest", "--invitation", invitation, "--receipt", "guest.receipt"
    )[0]["seq"]
    time.sleep(6 if CONTROL else 0)
    for node in net.nodes:
        node.child.send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    for node in net.nodes:
        node.child.wait()
    use_binary(NEW)
    for node in net.nodes:
        node.start()
    exits = 0
    for _ in range(4):
        time.sleep(4)
        for node in net.nodes:
            if not node.alive():
                exits += 1
                node.start()
    code, lines, err = net.run("write", "lot", "another bid", "--receipt", "other.receipt", "--timeout", "20s")
    log = net.run("read", "lot", "--from", saved)[1]
    print(net.text("status")[1], net.text("verify", "guest.receipt"), net.text("verify", "other.receipt"), sep="\n")
    print(*(line[:500] for node in net.nodes for line in complaints(node)[:2]), sep="\n")
    there = log[0]["data"] if log else None
finish(
    exits or code or there != "the guest's bid",
    f"the guest's bid was saved at {saved}; after the upgrade nodes exited {exits} times, the next write gives {lines[-1].get('seq') or lines[-1]['outcome']}, and entry {saved} is {there!r}",
)
