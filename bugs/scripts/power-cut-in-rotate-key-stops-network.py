"""After a power cut, starting every node must be enough, also if a node's key was being replaced.

The promise: "After a power cut, starting every node is enough" (docs/guarantees.md), and `rotate-key` is safe to repeat
(docs/operators.md). The guarantees admit that such a cut needs a vouch, which is an override that can lose writes if it is false.

The steps: five nodes hold every committee. `node rotate-key` runs on one, and the power is cut on all as soon as it has swapped the
key files. All five start again with their own disks. For 90 s a client tries to write, and the operator repeats `rotate-key`.
It passes if a write is saved. With --control the cut comes just after the command has ended.

The cause: the roster lists both keys, and only one of them can run. `outsiders` in crates/core/src/restore/roll_call.rs and the wait
for all members in crates/core/src/restore/cold.rs count each key as a node, so the cold start waits for one that never answers.
"""

from restorekit import *

with Network(5, ("--no-tickets", "--members", "5")) as net:
    net.create("orders")
    save(net, "before", 5)
    settle(net, "at the start")
    node, key_file = net.nodes[0], net.nodes[0].folder / "node.key"
    rotate, old = ("node", "rotate-key", "--config", node.config, "--key", f"op-{node.name}"), key_file.read_bytes()

    def is_swapped():
        try:
            return key_file.read_bytes() != old
        except FileNotFoundError:
            return False

    command = net.spawn(*rotate)
    while command.poll() is None and (CONTROL or not is_swapped()):
        time.sleep(0.001)
    command.poll() and setup_failed("`rotate-key` failed")
    command.kill()
    cut_power(net.nodes)
    power_on(net.nodes)
    began, repeats = time.monotonic(), []

    def saves():
        if net.text("write", "orders", "after", "--timeout", "5s")[0] == 0:
            return True
        repeats.append(net.text(*rotate, "--timeout", "5s")[0])

    saved, took, status = wait(saves, 90), time.monotonic() - began, net.text("status")[1]
    print(status)
    if not saved:
        vouches = [net.text("node", "vouch", "--config", one.config)[0] for one in net.nodes[1:]]
        cured = wait(lambda: net.text("write", "orders", "vouched", "--timeout", "5s")[0] == 0, 20)
        why = next((line for line in status.split("\n") if "no quorum:" in line), "")
        finish(
            True,
            f"no write is saved in {took:.0f} s, `rotate-key` exits {set(repeats)}, and vouches cure it: {cured}; {why}",
        )
finish(False, f"a write is saved {took:.0f} s after the start")
