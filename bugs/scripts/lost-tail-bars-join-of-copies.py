"""A plan must join an unfinished copy to a backup that holds all the entries which that copy lacks.

A first recovery lacks 5 entries that an old backup holds. The owner resumes, writes and trims 9 entries. A member on a new
disk has copied part of the rest when the other two disks are lost. The second plan is given the old backup too.
With --control the first recovery loses nothing.
"""

import re

from restorekit import *


def written(node: Node) -> int:
    return int(Path(f"/proc/{node.child.pid}/io").read_text().split("wchar:")[1].split()[0])


with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    *lost, survivor = net.nodes
    net.create("orders")
    save(net, "early", 20)
    copy_folders(net, "copy")
    CONTROL or save(net, "lost", 5)
    time.sleep(1)
    nightly = back_up(net, lost[0]).rename(net.home / "nightly.kwb")
    restore(net, "copy", "orders")
    net.ok("write", "orders", "--lines", stdin="".join(f"<bid {seq}>{'s' * 20_000}\n" for seq in range(23, 2023)))
    net.ok("ns", "trim", "orders", "--below", "10@1")
    time.sleep(2)
    restart(net)
    survivor.stop()
    shutil.rmtree(survivor.folder / "data")
    starting = background(survivor.start, "--new-disk")
    end = time.monotonic() + 60
    while not (survivor.alive() and written(survivor) > 15e6):
        time.monotonic() < end or setup_failed("the new disk gets no copy")
        time.sleep(0.002)
    cut_power(lost)
    starting.join()
    power_on(lost, on_new_disks=lost)
    time.sleep(2)
    held = {int(seq) for seq in re.findall(rb"<bid (\d+)>", back_up(net, survivor).read_bytes())}
    0 < len(held) < 1990 or setup_failed(f"the survivor's backup holds {len(held)} writes")
    print("passed over:", recover(net, "orders", flags=[str(nightly)])["passed_over"])
    kept = held & set(read_at(net, survivor, seconds=20) or {})
    (later,) = save(net, "later", 1)
finish(
    kept != held, f"the survivor's backup holds {len(held)} saved writes, {len(kept)} remain, and the next gets {later}"
)
