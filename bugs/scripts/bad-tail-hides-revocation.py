"""A saved revocation that lies intact behind a bad byte must be in force when the recovered namespace opens.

The power fails just after a bid, a revocation and six more bids. Two disks are lost, and the third has a bad byte in that
first bid. With --control the power fails eight seconds later, with the same bad byte.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor, *lost = net.nodes
    ns, cheat = net.create("lot", "--open"), net.key("cheat")
    save(net, "old", 3, "lot")
    files = nightly(net, [survivor])
    restart(net)
    save(net, "ROTTEN" + "x" * 200, 1, "lot")
    net.ok("revoke", "lot", cheat)
    save(net, "new", 6, "lot")
    time.sleep(8.7 if CONTROL else 0.7)
    cut_power(net.nodes)
    segment = next(
        file for file in sorted(survivor.folder.glob("data/journal/*.segment")) if b"ROTTEN" in file.read_bytes()
    )
    with segment.open("r+b") as file:
        file.seek(segment.read_bytes().index(b"ROTTEN") + 50)
        file.write(b"y")
    power_on(lost, on_new_disks=lost)
    print(*net.text("node", "backup", "now.kwb", "--config", survivor.config)[1:])
    survivor.start() and time.sleep(3)
    survivor.alive() or survivor.start("--new-disk")
    print("passed over:", must_recover(net, [*files, "now.kwb"], resume=["lot"])["passed_over"])
    told = net.run("write", ns, "bid", "--key", "cheat")[1][0]
finish(told["outcome"] == "saved", f"the revoked key's bid is {told['outcome']} ({told['reason']})")
