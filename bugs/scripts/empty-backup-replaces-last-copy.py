"""The nightly backup of docs/recovery.md must not destroy the last copy of saved writes.

Twenty writes are saved and backed up, and all three disks are lost. The nodes start with --new-disk, as step 1 says, and
the nightly job runs again before the stewards have its files. With --control it does not run again.
"""

from restorekit import *


def nightly(net: Network) -> list[int]:
    codes = []
    for node in net.nodes:
        codes.append(net.text("node", "backup", f"{node.name}.kwb", "--config", node.config, "--replace")[0])
        codes.append(net.text("verify", f"{node.name}.kwb")[0])
    return codes


with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.create("orders")
    saved = save(net, "saved", 20)
    time.sleep(2)
    any(nightly(net)) and setup_failed("the first backups failed")
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    codes = [] if CONTROL else nightly(net)
    net.ok("recover", "plan", *net.home.glob("*.kwb"), "--out", "plan", "--timeout", "4s")
    net.ok("sign", "plan", "--key", "steward")
    net.ok("recover", "apply", "plan", "--timeout", "20s")
    kept = read_at(net, net.nodes[0], seconds=20) or {}
finish(
    kept != saved,
    f"the second night's commands exit {codes}, and {len(kept)} of {len(saved)} saved writes are recovered",
)
