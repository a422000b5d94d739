"""The manual's steps must not leave out, in silence, the sound writes of a survivor that has one bad byte.

Two disks of three are lost. The third has a bad byte in an old entry of `ledger`, and so its node does not start. The plan
says to start it, on a new disk if need be. Its operator does, and then backs it up, as steps 1 and 2 say. The 20 latest
writes of `orders` must be recovered, unless the manual or a command names the data that was set aside.
With --control the node is backed up before it gets its new disk.
"""

from decreekit import *

manual = (Path(__file__).resolve().parents[2] / "docs/recovery.md").read_text()

with Network(3, THREE, STILL) as net:
    survivor, *lost = net.nodes
    net.create("ledger"), net.create("orders")
    save(net, "ROTTEN" + "x" * 2000, 10, "ledger")
    saved = save(net, "old", 5)
    files = nightly(net, [survivor])
    saved |= save(net, "new", 20)
    time.sleep(7)
    cut_power(net.nodes)
    for segment in survivor.folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"ROTTEN")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 100)
                file.write(b"y")
    power_on(lost, on_new_disks=lost)
    if not survivor.start():
        print("`recover plan`:", make_plan(net, files)[2])
        files += try_backup(net, survivor, "stopped") if CONTROL else []
        survivor.start("--new-disk") or setup_failed("--new-disk did not start")

    files.append(net.home / "now.kwb")
    said = net.text("node", "backup", files[-1], "--config", survivor.config)
    said += net.text("recover", "plan", *files, "--out", "plan", "--timeout", "4s")
    print(*said)
    if "aside" in f"{manual}{said}" and not CONTROL:
        finish(False, "the operator is told of the data that was set aside")
    (why := carry_out(net, "orders")) and setup_failed(why)
    kept = read_at(net, lost[0], seconds=20) or {}
finish(kept != saved, f"{len(kept)} of the {len(saved)} saved writes of the undamaged namespace are recovered")
