"""A recovered namespace must give an export that verifies, though a bad byte cost it the trim for its floor.

After the nightly backup, 20 writes are saved, then one that goes bad, and then the owner trims entries below 5. The other
two disks are lost. The owner resumes, writes and exports. With --control nothing is trimmed.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor, *lost = net.nodes
    net.create("orders")
    save(net, "old", 10)
    files = nightly(net, [survivor])
    save(net, "new", 20)
    save(net, "ROTTEN" + "x" * 200, 1)
    CONTROL or net.ok("ns", "trim", "orders", "--below", 5)
    time.sleep(7)
    restart(net)
    cut_power(net.nodes)
    for segment in survivor.folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"ROTTEN")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files += try_backup(net, survivor, "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files, resume=["orders"])
    save(net, "later", 3)
    faults = []
    for source in [("--node", node.url) for node in net.nodes] + [("--backup", *nightly(net, lost[:1], "fresh"))]:
        code, out, why = net.text("export", "orders", *source, "--out", "orders.export", "--replace")
        if not code:
            code, out, why = net.text("verify", "orders.export")
        print(f"{source[0]} exits {code}: {last(out + why)}")
        faults += [code] * bool(code)
finish(bool(faults), f"{len(faults)} of 4 exports fail, through each node and from a fresh backup")
