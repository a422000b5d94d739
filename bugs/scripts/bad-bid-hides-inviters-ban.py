"""An inviter's ban of its guest that a plan's backup holds must be in force when the recovered namespace opens.

A guest bids with an invitation, and its inviter then revokes it. Two disks are lost, and the third has a bad byte in that
bid's payload. With --control the bad byte is in the entry before the bid, so the recovery loses the same entries and one more.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor = net.nodes[0]
    ns, desk, guest = net.create("lot"), net.key("desk"), net.key("guest")
    net.ok("grant", ns, desk, "--role", "inviter")
    invitation = net.ok("invite", ns, guest, "--key", "desk")[0]["invitation"]
    as_guest = ("--key", "guest", "--invitation", invitation)
    save(net, "old", 5, ns)
    save(net, "BEFORE" + "x" * 200, 1, ns)
    net.ok("write", ns, "ROTTEN" + "x" * 200, *as_guest)
    net.ok("revoke", ns, guest, "--key", "desk")
    time.sleep(7)
    cut_power(net.nodes)
    for segment in survivor.folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"BEFORE" if CONTROL else b"ROTTEN")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files = try_backup(net, survivor, "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files, resume=[ns])
    told = net.run("write", ns, "bid", *as_guest)[1][0]
finish(told["outcome"] == "saved", f"the revoked guest's bid is {told['outcome']} ({told['reason']})")
