"""`node backup --replace` must not destroy the last copy of saved writes when the node has a new key.

A namespace lives on three nodes, whose nightly backups go to a safe volume. All three hosts are lost with their keys.
They are rebuilt as new nodes, and the same nightly job runs on them before the recovery. With --control it does not run.
An ordinary night must still leave one file for a node.
"""

from chorekit import *

with Network(3, THREE, repair(balance=False)) as net:
    site = [join(net, f"n{number}") for number in (4, 5, 6)]
    ns = net.create("orders")
    move_namespace(net, "orders", site)
    (safe := net.home / "safe").mkdir()
    saved = {}
    for night in ("first", "second"):
        saved |= save_marked(net, night, 10)
        for node in site:
            back_up_all_of(net, node, safe / f"{node.name}.kwb", ns, saved)
    if (files := len(list(safe.iterdir()))) != 3:
        finish(True, f"two ordinary nights leave {files} files for 3 nodes")
    cut_power(site)
    codes = []
    for node in site:
        rebuilt = join(net, f"{node.name}b", operator=node.operator)
        codes += [] if CONTROL else [nightly(net, rebuilt, safe / f"{node.name}.kwb")[0]]
    kept = most_kept(net, safe, ns, saved)
finish(
    kept < len(saved), f"the rebuilt hosts' jobs exit {codes}, and the backups hold {kept} of {len(saved)} saved writes"
)
