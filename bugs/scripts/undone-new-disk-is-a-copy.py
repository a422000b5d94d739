"""Undoing `--new-disk` as docs/storage.md says must give the node back its own folder, for which its operator can vouch.

One byte of an idle namespace rots on n1, and n2 dies. The operator starts n1 with --new-disk, sees that no quorum is left,
stops it, and moves the contents of `set-aside-1` back. Nothing was ever copied. After a vouch, n1 and n3 must save writes.
With --control the operator only reboots n1.
"""

from decreekit import *

with Network(3, THREE) as net:
    rotten, dead, _ = net.nodes
    data = rotten.folder / "data"
    net.create("orders")
    net.create("idle")
    save(net, "ROTTEN", 3, "idle")
    saved = save(net, "early", 10)
    restart(net)
    restart(net)
    rotten.stop()
    segment = next(file for file in sorted((data / "journal").glob("*.segment")) if b"ROTTEN" in file.read_bytes())
    with segment.open("r+b") as file:
        file.seek(segment.read_bytes().index(b"ROTTEN"))
        file.write(b"X")
    dead.stop(signal.SIGKILL)
    if CONTROL:
        reboot_notes(rotten)
    elif rotten.start("--new-disk"):
        net.text("status")[0] or setup_failed("a quorum is left")
        rotten.stop()
        for part in (data / "set-aside-1").iterdir():
            if (data / part.name).exists():
                (data / part.name).rename(rotten.folder / f"unwanted-{part.name}")
            part.rename(data / part.name)
    rotten.start() or setup_failed(f"n1 does not start: {rotten.log()[-300:]}")
    vouched, _, why = net.text("node", "vouch", "--config", rotten.config)
    written = net.text("write", "orders", "late", "--timeout", "15s")[0]
    print(net.text("status")[1])
finish(bool(written), f"the write exits {written}, and the vouch exits {vouched}: {last(why)}")
