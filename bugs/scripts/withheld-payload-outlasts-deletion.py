"""A deletion must erase a write that a recovery has withheld, like any other.

The promise: "a dropped payload is overwritten on every running member within a minute" (docs/storage.md).

The steps: the leader stores one write, and the other members lose their disks before they have it. The stewards recover, and the
owner resumes, which saves the write. The owner then deletes the namespace. Two minutes later no member's data folder may hold the
payload. With --control the write is saved two seconds before the disks are lost, so nothing is withheld.

The cause: `Withholdings::keep` in crates/member stores the tail, with its payloads, as `Row::Withheld` in the index. `forget` only
deletes that row. Erasure overwrites the journal, and never the index's tables, which keep the bytes until they happen to be rewritten.
"""

from decreekit import *

SECRET = "card 4111 1111 1111 1111"


def holders(net):
    files = (file for node in net.nodes for file in (node.folder / "data").rglob("*"))
    found = []
    for file in files:
        try:
            found += [str(file.relative_to(net.home))] * (SECRET.encode() in file.read_bytes())
        except OSError:
            pass
    return found


with Network(3, THREE, STILL) as net:
    ns = net.create("orders")
    net.ok("write", ns, "first")
    survivor = net.leader("orders")
    lost = [node for node in net.nodes if node is not survivor]
    if CONTROL:
        net.ok("write", ns, SECRET)
        time.sleep(2)
    else:
        for node in lost:
            node.child.send_signal(signal.SIGSTOP)
        net.run("write", ns, SECRET, "--node", survivor.url, "--timeout", "2s")
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    made = must_recover(net, nightly(net, [survivor]), resume=[ns])
    bool(made["withheld"]) != CONTROL or setup_failed(f"the plan withholds {made['withheld']}")
    SECRET in payloads(net, ns) or setup_failed("the write is not in the log")
    net.ok("ns", "delete", ns, "--era", "1")
    if not wait(lambda: not holders(net), 120):
        finish(True, f"two minutes after the deletion, the payload is still in {', '.join(holders(net))}")
    finish(False, "the deletion erased the payload on every member")
