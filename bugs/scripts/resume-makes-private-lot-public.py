"""A namespace that a plan's backup shows to have been made private and closed to strangers must not reopen to them unsaid.

Its owner sets `--public=false --open=false`. Two disks are lost, and the third has a bad byte in the payload before that
entry. With --control the bad byte is in the payload after it.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    ns = net.create("lot", "--public", "--open")
    net.key("stranger")
    save(net, "BEFORE" + "x" * 200, 1, ns)
    net.ok("ns", "set", ns, "--public=false", "--open=false")
    save(net, "AFTER" + "x" * 200, 1, ns)
    time.sleep(7)
    cut_power(net.nodes)
    for segment in net.nodes[0].folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"AFTER" if CONTROL else b"BEFORE")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files = try_backup(net, net.nodes[0], "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    printed = [one["kind"] for one in must_recover(net, files, resume=[ns])["unjudged"]]
    net.ok("write", ns, "the reserve price")
    reads = "the reserve price" in net.text("read", ns, "--key", "stranger")[1]
    writes = net.run("write", ns, "bid", "--key", "stranger")[1][0]["outcome"]
finish(
    (reads or writes == "saved") and not printed,
    f"a stranger reads the new entries: {reads}; its write is {writes}; the plan named {printed}",
)
