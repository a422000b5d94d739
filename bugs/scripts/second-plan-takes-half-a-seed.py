"""An interrupted `recover apply` must not cost the saved writes of a survivor whose disk never failed.

Two of three members lose their disks, and `apply` is killed while the nodes load the seed. `status` then says to recover
the committee, so the stewards go through steps 2 to 4 again, under the same file names. If a step refuses, they repeat the
first `apply`. With --control they do that at once.
"""

from restorekit import *


def plans_again(net: Network) -> bool:
    files = [f"{node.name}.kwb" for node in net.nodes]
    steps = [("node", "backup", file, "--config", node.config, "--replace") for file, node in zip(files, net.nodes)]
    if any(net.text(*step)[0] for step in steps):
        return False
    code = net.text("recover", "plan", *net.home.glob("*.kwb"), "--out", "plan", "--replace", "--timeout", "4s")[0]
    return code == 0 and bool(net.ok("sign", "plan", "--key", "steward"))


with Network(3, ("--no-tickets", "--members", "3")) as net:
    saved = interrupt_recovery(net)
    print(net.text("status", "--timeout", "3s")[1])
    print("a second plan is made:", not CONTROL and plans_again(net))
    net.ok("recover", "apply", "plan", "--timeout", "20s")
    kept = read_at(net, net.nodes[0], seconds=20) or {}
    archived = sum(file.stat().st_size for file in net.home.glob("*/data/archive/*"))
finish(
    kept != saved and archived < sum(map(len, saved.values())),
    f"{len(kept)} of {len(saved)} saved writes are kept, and the archives hold {archived} bytes",
)
