"""`node backup --replace` must keep an old file that is the last copy of saved writes which a plan can use.

A member on a new disk has copied part of a trimmed namespace when the other two disks are lost. It is backed up. Its disk
then fails too, and the backup job runs again before the stewards recover. With --control nothing is trimmed.
"""

import re

from restorekit import *


def written(node: Node) -> int:
    return int(Path(f"/proc/{node.child.pid}/io").read_text().split("wchar:")[1].split()[0])


with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    *lost, survivor = site = [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", site)
    save(net, "early", 20)
    time.sleep(1)
    back_up(net, lost[0]).rename(net.home / "nightly.kwb")
    net.ok("write", "orders", "--lines", stdin="".join(f"<bid {seq}>{'s' * 20_000}\n" for seq in range(22, 2022)))
    CONTROL or net.ok("ns", "trim", "orders", "--below", 10)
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
    new_disk(survivor)
    back_up(net, survivor)
    files = sorted(file.name for file in net.home.glob("*.kwb"))
    recover(net, "orders", flags=files)
    kept = held & set(read_at(net, survivor, seconds=20) or {})
finish(
    kept != held, f"the first backup held {len(held)} saved writes. The files are now {files}, and {len(kept)} remain"
)
