"""A client of 0.5.0 must still be served in a namespace that had a recovery under 0.5.0, or be told to upgrade.

KEELWAY_0_5_BIN, a build of 0.5.0, runs a network through a recovery. All nodes then upgrade. The old command line writes with
`--expect-seq` and trims. This build's then writes with `--expect-seq`, and the old one reads. With --control there is no recovery.
"""

from closingkit import *

OLD, NEW = os.path.abspath(os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN")), BIN
failed = []


def as_old_client(net, *command):
    use_binary(OLD)
    code, out, why = net.text(*command, "--timeout", "8s")
    use_binary(NEW)
    print(f"`{' '.join(map(str, command))}` exits {code}: {(out + why).strip()[-300:]}", flush=True)
    if code and "upgrade" not in (out + why).lower():
        failed.append(f"`{' '.join(map(str, command))}` exits {code}")


def next_number(net):
    return net.ok("ns", "policy", "orders")[0]["last_seq"] + 1


use_binary(OLD)
with Network(*THREE) as net:
    ns = net.create("orders")
    save(net, "kept", 5)
    CONTROL or recover_from(net, take_backup(net, "night", ns), ns)
    save(net, "new", 5)
    for node in net.nodes:
        node.stop()
    use_binary(NEW)
    for node in net.nodes:
        node.start() or setup_failed(f"{node.name} did not start")
    save(net, "upgraded", 1)
    as_old_client(net, "write", "orders", "bid", "--expect-seq", next_number(net))
    as_old_client(net, "ns", "trim", "orders", "--below", 10)
    net.ok("write", "orders", "price", "--expect-seq", next_number(net), "--era", 0 if CONTROL else 1)
    as_old_client(net, "read", "orders")
finish(bool(failed), f"of the three commands of 0.5.0, these fail with no word of an upgrade: {failed}")
