"""The removal of an operator that one of a plan's backups holds must be in force after the recovery.

n4's operator is removed between two backups. A first recovery has only the earlier one, and names n4 lost. A second recovery
is also given the later one. With --control the first recovery has the later backup.
"""

from decreekit import *


def recover(net: Network, nodes: list[Node], files: list) -> None:
    cut_power(nodes)
    power_on(nodes, on_new_disks=nodes)
    must_recover(net, files, "--lost-silent")


with Network(3, THREE, STILL) as net:
    founders, removed = list(net.nodes), join(net, "n4")
    early = nightly(net, founders, "early")
    net.ok("operator", "remove", removed.operator, "--key", "steward", "--timeout", "30s")
    late = nightly(net, founders, "late")
    cut_power([removed])
    recover(net, founders, late if CONTROL else early)
    recover(net, founders, nightly(net, founders, "resumed") + late)
    size = net.ok("ns", "show", net.id)[0]["last_seq"]
    wait(lambda: all(node.status()["roster_size"] >= size for node in founders), 30) or setup_failed("nodes lag")
    told = net.run("write", net.id, "record", "--key", removed.operator)[1][0]
finish(told["reason"] != "revoked", f"the removed operator's write to the roster is {told['outcome']}")
