"""A steward whose key has been rotated out must not make a new client believe a shorter log.

n1 is cut off and starts on a new disk. The former steward recovers it from a backup from before the rotation, while n2 and n3
go on. A client that has reached no node since then reads through n1. With --control the former steward signs nothing.
"""

from decreekit import *

own_namespaces()

with Network(3, THREE, separable) as net:
    apart, *others = net.nodes
    ns = net.create("orders", "--public")
    saved = save(net, "early", 5)
    files = nightly(net, [apart])
    home = shutil.copytree(net.home / "home", net.home / "reader")
    net.ok("ns", "rotate", net.id, net.key("heir"), "--threshold", "1", "--key", "steward")
    saved |= save(net, "late", 5)
    cut_off(net, [apart], hidden=others)
    cut_power([apart])
    power_on([apart], on_new_disks=[apart])
    CONTROL or must_recover(net, files, "--lost", "n2", "--lost", "n3")
    code, entries, _ = net.run("read", ns, "--node", apart.url, "--home", home, "--timeout", "10s")
finish(code == 0 and len(entries) < max(saved), f"the reader exits {code} with {len(entries)} of {max(saved)} entries")
