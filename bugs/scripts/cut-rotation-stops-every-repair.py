"""A `rotate-key` that is cut short must be safe to repeat, and must not keep a committee from replacing a lost disk.

The promises: `rotate-key` is "safe to repeat" (docs/operators.md), and "Dead and drained members are replaced" (docs/guarantees.md).

The steps: five nodes hold every committee. `node rotate-key` is killed on n1 once the roster lists its new key, so n1 goes on under the
old one. n2 then gets a new disk. For 90 s the operator repeats `rotate-key`. It passes once n2 has its seat again and the command has
ended. With --control the first command is not killed.

The cause: `Review::seats` in crates/core/src/control/repair takes the plan of `heirs::plan` before any other, though its new key has not
started and no leader may aim at it. So n2 is not seated until that key counts as dead. The repeat, which would start the key, exits 5
since n2 has no seat.
"""

from restorekit import *

with Network(5, ("--no-tickets", "--members", "5")) as net:
    net.create("orders")
    save(net, "before", 5)
    settle(net, "at the start")
    node, other = net.nodes[:2]
    rotate, old = ("node", "rotate-key", "--config", node.config, "--key", f"op-{node.name}"), key_of(node)
    command = net.spawn(*rotate)
    while command.poll() is None and (CONTROL or key_of(node) == old):
        pass
    command.kill()
    command.wait()
    time.sleep(2)
    CONTROL or node.status()["node"] == old or setup_failed("the command was killed too late")
    new_disk(other)
    began, codes = time.monotonic(), set()

    def is_mended():
        if not CONTROL and 0 not in codes:
            codes.add(net.text(*rotate)[0])
            time.sleep(2)
        is_seated = any(not seat["learners"] and not seat["outgoing"] for seat in other.status()["replicas"])
        return is_seated and (CONTROL or 0 in codes)

    mended, took = wait(is_mended, 90), time.monotonic() - began
    print(net.text("status")[1])
    finish(
        not mended, f"after {took:.0f} s n2 has {len(other.status()['replicas'])} seats, and `rotate-key` exits {codes}"
    )
