"""`export --backup` must not call a sound backup false because the namespace was trimmed just before it was made.

The owner writes and trims, and a running follower is backed up at once. No fault is needed. `verify` passes the file, so the
export may succeed or say that it lacks a certificate, but must not exit 6, which says that a proof failed.
With --control the backup is made three seconds after the trim.
"""

from chorekit import *

ROUNDS = 5 if CONTROL else 20

with Network(3, THREE) as net:
    net.create("orders")
    node = next(node for node in net.nodes if node is not net.leader("orders"))
    file, accusations = net.home / "nightly.kwb", []
    save(net, "first", 5)
    time.sleep(2)
    for number in range(ROUNDS):
        saved = save(net, f"round {number}", 20)
        net.ok("ns", "trim", "orders", "--below", max(saved) - 10)
        time.sleep(3 * CONTROL)
        nightly(net, node, file)[0] and setup_failed("the backup failed")
        net.ok("verify", file)
        code, _, why = net.text("export", "orders", "--backup", file, "--out", "orders.export", "--replace")
        accusations += [why] * (code == 6)
finish(bool(accusations), f"{len(accusations)} of {ROUNDS} verified backups are called false: {accusations[:1]}")
