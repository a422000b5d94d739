"""A payload that 0.5.0 deletes must leave the members' files, though a failover under 0.4.0 left a second copy of it.

A leader of 0.4.0 stores a write that it cannot commit, and the next leader saves it. The network is upgraded, and the owner
then deletes the namespace. With --control all of it happens under 0.5.0. It needs KEELWAY_0_4_BIN.
"""

from chorekit import *

MARK, NEW = "<a secret payload>", os.environ["KEELWAY_BIN"]
CONTROL or use_binary(os.environ.get("KEELWAY_0_4_BIN") or setup_failed("set KEELWAY_0_4_BIN"))

with Network(3, THREE) as net:
    net.create("orders"), net.create("kept")
    kept = save(net, "k" * 2000, 500, "kept")
    leader = net.leader("orders")
    others = [node for node in net.nodes if node is not leader]
    net.ok("profile", "add", "one", "--network", net.id, "--node", leader.url, "--key", "me")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    writer = net.spawn("write", "orders", "--lines", "--profile", "one", "--timeout", "90s", **pipes)
    writer.stdin.write(b"first\n"), writer.stdout.readline()
    for node in others:
        node.child.send_signal(signal.SIGSTOP)
    writer.stdin.write(MARK.encode() + b"\n")
    wait(lambda: holds(leader, MARK), 20) or setup_failed("the leader did not store the write")
    for node in net.nodes:
        node.stop(signal.SIGKILL)
    power_on(others)
    kept |= save(net, "later", 1, "kept")
    power_on([leader])
    b"saved" in writer.stdout.readline() or setup_failed("the write was not saved")
    settle(net, "after the failover")
    upgrade(net, NEW)
    net.ok("ns", "delete", "orders", "--timeout", "30s")
    left = lambda: {node.name: files for node in net.nodes if (files := holds(node, MARK))}
    began = time.monotonic()
    wait(lambda: time.sleep(1) or not left(), 80)
    found, took, is_whole = left(), time.monotonic() - began, read_at(net, leader, "kept", 20) == kept
finish(
    bool(found) or not is_whole,
    f"{took:.0f} s after the deletion the payload is in {found or 'no file'}. The neighbour is whole: {is_whole}",
)
