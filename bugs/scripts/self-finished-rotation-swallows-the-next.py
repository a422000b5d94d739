"""A `rotate-key` that exits 0 must have replaced the key under which the node ran, also after a change that the node finished by itself.

The promise: a node with no seat finishes a change of key that was cut short (CHANGELOG.md), and `rotate-key` gives it a new key
(docs/operators.md).

The steps: `node rotate-key` runs on a drained node, and is killed once the roster lists the new key. The node takes that key by itself.
The drain is undone, and the network is whole. Later that key leaks, so the operator drains the node and runs `rotate-key`. The node must
then have a third key. With --control the first command is not killed.

The cause: `take_next_key` in crates/node/src/process.rs leaves `node.key.old` in place, and nothing but the command deletes it.
`Rotation::of` in crates/ops/src/rotation.rs takes that file for a change that is under way, so it only deletes it, and reports success.
"""

from restorekit import *

with Network(4, ("--no-tickets", "--members", "3")) as net:
    net.create("orders")
    node = net.nodes[3]
    signer, first = ("--key", f"op-{node.name}"), key_of(node)
    rotate, drain = ("node", "rotate-key", "--config", node.config, *signer), ("node", "drain", node.name, *signer)
    net.ok(*drain, "--wait", "--timeout", "60s")
    command = net.spawn(*rotate)
    while command.poll() is None and (CONTROL or key_of(node) == first):
        pass
    command.kill()
    CONTROL or (node.folder / "node.key.next").exists() or setup_failed("the command was killed too late")
    is_renewed = lambda: key_of(node) in get(f"http://127.0.0.1:{node.admin}/status")[1][:200]
    wait(is_renewed, 150) or setup_failed("the node did not take its next key")
    time.sleep(3)
    net.ok(*drain, "--undo")
    settle(net, "after the first change")

    leaked = node.status()["node"]
    net.ok(*drain, "--wait", "--timeout", "60s")
    code, out, note = net.text(*rotate)
    print(note, out)
    is_kept = node.status()["node"] == leaked
    finish(code == 0 and is_kept, f"`rotate-key` exits {code}, and the node still runs under the leaked key: {is_kept}")
