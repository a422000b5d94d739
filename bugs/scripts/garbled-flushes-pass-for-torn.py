"""A node must not cut flushes that its restart note shows were finished, and then take a vouch.

While n3 is down, n1 and n2 save five writes, one flush after another. Both are killed, and no host reboots. The end of n1's
journal is garbled from the first of those writes on. If n1 starts, n3 returns, and the operator vouches for n1 if `status`
says so, which is truthful: its disk was never restored. No number may be given twice, and once n2 is back every saved write
must be read. With --control only one byte of the first write is garbled.
"""

from decreekit import *

with Network(3, THREE) as net:
    hurt, other, absent = net.nodes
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
    segment = max((hurt.folder / "data/journal").glob("0*.segment"))
    used = segment.read_bytes().rstrip(b"\0")
    size = 1 if CONTROL else len(used) - used.index(b"LATE0")
    with segment.open("r+b") as file:
        file.seek(used.index(b"LATE0"))
        file.write(b"\xff" * size)
    if not hurt.start():
        finish(False, f"n1 refuses to start: {last(hurt.log())}")
    print(f"n1 starts with {size} bad bytes, and complains of {complaints(hurt)[-1:]}")
    absent.start()
    time.sleep(3)
    print(advice := net.text("status")[1])
    if "node vouch" in advice:
        net.text("node", "vouch", "--config", hurt.config)
    again = write_at(net, hurt, "after", seconds=15)
    other.start()
    time.sleep(3)
    got = read_at(net, absent, seconds=20) or setup_failed("no read")
    lost = [seq for seq, text in saved.items() if got.get(seq) != text]
    print("n2 runs:", other.alive(), complaints(other)[-1:])
finish(
    bool(lost) or again in saved, f"n1 starts. The saved writes {lost} are lost, and the next write gets number {again}"
)
