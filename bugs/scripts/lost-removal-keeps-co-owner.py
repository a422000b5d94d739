"""A co-owner's removal and revocation that a plan's backup holds must be in force when the recovered namespace opens.

The owner adds a partner as a second owner. After a bid that goes bad, it becomes the sole owner again, and revokes the
partner. The other two disks are lost. With --control the owner adds a spare key as it removes the partner.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor = net.nodes[0]
    ns, partner, spare = net.create("lot"), net.key("partner"), net.key("spare")
    net.ok("ns", "rotate", ns, net.me, partner, "--threshold", 1)
    save(net, "ROTTEN" + "x" * 2000, 1, ns)
    net.ok("ns", "rotate", ns, net.me, *[spare] * CONTROL, "--threshold", 1)
    net.ok("revoke", ns, partner)
    time.sleep(7)
    cut_power(net.nodes)
    for segment in survivor.folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"ROTTEN")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files = try_backup(net, survivor, "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    code, out, why = net.text("ns", "resume", ns, "--timeout", "20s")
    print(f"`ns resume` exits {code}: {out.strip()} {why}")
    told = net.run("ns", "rotate", ns, partner, "--key", "partner")[1][0]
finish(told["outcome"] == "saved", f"the revoked partner's change to sole owner is {told['outcome']}")
