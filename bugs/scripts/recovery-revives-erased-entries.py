"""A recovery that loses no entry must not lower a floor, or put erased payloads back on the disks.

A retention drops ten entries after the nightly backup. The plan is given that backup and the survivor's fresh one, as
docs/recovery.md says. The owner resumes, and lengthens the retention. With --control the plan has only the fresh backup.
"""

from restorekit import *


def holders(net: Network) -> list[str]:
    def holds(node: Node) -> bool:
        return subprocess.run(["grep", "-rqa", "a secret", node.folder / "data/journal"]).returncode == 0

    return [node.name for node in net.nodes if holds(node)]


with Network(3, ("--no-tickets", "--members", "3")) as net:
    survivor, *lost = net.nodes
    net.create("orders", "--max-age", "3s")
    save(net, "a secret", 10)
    nightly = back_up(net, survivor).rename(net.home / "nightly.kwb")
    wait(lambda: read_at(net, survivor) == {} and not holders(net), 90) or setup_failed("nothing is erased")
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    recover(net, flags=[] if CONTROL else [str(nightly)])
    net.ok("ns", "resume", "orders", "--shut")
    net.ok("ns", "set", "orders", "--max-age", "30d")
    served = read_at(net, survivor)
    held = holders(net)
finish(bool(served or held), f"{len(served)} erased entries are served again, and {held} have them on disk")
