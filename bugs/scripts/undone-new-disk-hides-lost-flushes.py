"""Undoing `--new-disk` must not turn a folder that is known to have lost flushes into one that takes a vouch.

While n3 is down, n1 and n2 save five writes. Both are killed, and no host reboots. The end of n1's journal is garbled, so
it refuses to start. Its operator uses --new-disk, sees that no quorum is left, undoes that as docs/storage.md says, and
vouches if `status` says so, which is truthful. No number may be given twice, and once n2 is back every saved write must be
read. With --control the operator only tries the start again.
"""

from decreekit import *

with Network(3, THREE) as net:
    hurt, other, absent = net.nodes
    data = hurt.folder / "data"
    net.create("orders")
    saved = save(net, "early", 5)
    restart(net)
    absent.stop()
    lead(net, other)
    time.sleep(6)
    for number in range(5):
        saved |= save(net, f"LATE{number}", 1)
    for node in (hurt, other):
        node.stop(signal.SIGKILL)
    segment = max((data / "journal").glob("0*.segment"))
    used = segment.read_bytes().rstrip(b"\0")
    with segment.open("r+b") as file:
        file.seek(at := used.index(b"LATE0"))
        file.write(b"\xff" * (len(used) - at))
    absent.start()
    if not hurt.start():
        print(f"n1 refuses to start: {last(hurt.log())}")
        if not CONTROL:
            hurt.start("--new-disk") or setup_failed(f"--new-disk fails: {last(hurt.log())}")
            net.text("status")[0] or setup_failed("a quorum is left")
            hurt.stop()
            for part in (data / "set-aside-1").iterdir():
                if (data / part.name).exists():
                    (data / part.name).rename(hurt.folder / f"unwanted-{part.name}")
                part.rename(data / part.name)
        hurt.start() or finish(False, f"n1 still refuses to start: {last(hurt.log())}")
    time.sleep(3)
    print(advice := net.text("status")[1])
    if "node vouch" in advice:
        net.text("node", "vouch", "--config", hurt.config)
    again = write_at(net, hurt, "after", seconds=15)
    other.start()
    time.sleep(3)
    got = read_at(net, absent, seconds=20) or setup_failed("no read")
    lost = [seq for seq, text in saved.items() if got.get(seq) != text]
finish(
    bool(lost) or again in saved, f"n1 starts. The saved writes {lost} are lost, and the next write gets number {again}"
)
