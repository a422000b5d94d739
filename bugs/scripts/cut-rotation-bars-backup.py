"""A node whose `rotate-key` was cut short must still give a backup, which a recovery needs.

The promise: "A backup holds what the node, running or stopped, knows to be committed" (docs/recovery.md).

The steps: `node rotate-key` is killed once it has swapped the key files, before the node restarts. The operator backs the node up,
running and then stopped. Both must work. With --control the command is not killed.

The cause: `save` in crates/node/src/backup.rs checks the folder's label against `node.key` alone. Only a start passes the label on from
`node.key.old`. So the backup says that the folder is another node's.
"""

from decreekit import *

with Network(5, ("--no-tickets", "--members", "5")) as net:
    net.create("orders")
    save(net, "before", 5)
    settle(net, "at the start")
    node, key_file = net.nodes[0], net.nodes[0].folder / "node.key"
    old, old_file = key_of(node), key_file.read_bytes()
    command = net.spawn("node", "rotate-key", "--config", node.config, "--key", f"op-{node.name}")
    while command.poll() is None and (CONTROL or key_file.read_bytes() == old_file):
        pass
    command.kill()
    time.sleep(2)
    CONTROL or node.status()["node"] == old or setup_failed("the command was killed too late")
    files = try_backup(net, node, "running")
    node.stop()
    files += try_backup(net, node, "stopped")
    finish(len(files) < 2, f"{len(files)} of 2 backups were made")
