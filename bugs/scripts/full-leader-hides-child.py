"""After a carve-out on full disks, saved entries cannot be read until a disk has room.

The leader's one slow checkpoint (3 s, by strace) spans a rolling restart of the two followers. With --control the
disks have room, and all else is the same."""

import signal
import time

import keelway
from recordkit import CONTROL, call, main, until


def scene(net):
    nodes = leader, b, c = net.found(small_disks=True)
    client = keelway.connect(leader.url, net.id, key=keelway.Key.generate())
    ns = client.create("lot")
    client.set_public(ns), client.write(ns, "a saved bid")
    if not CONTROL:
        [node.leave_free(200) for node in nodes]
        until("all disks are full", lambda: client.head(ns) and all(node.status()["disk_full"] for node in nodes))
    net.place(ns, nodes)
    slow, child = leader.slow_checkpoints(3), f"{ns}/256"
    time.sleep(1)
    leader.admin("/carve", {"prefix": child})
    until(
        "the followers have started the child",
        lambda: all(node.replica(child).get("applied", 0) > 1 for node in (b, c)),
        3,
    )
    for node in (b, c):
        node.stop(signal.SIGTERM), node.start(), until("it is up", node.status)
    if leader.replica(child):
        raise RuntimeError("the leader's checkpoint was not slow")
    slow.terminate(), slow.wait()
    began = time.monotonic()
    while time.monotonic() < began + 40:
        answers = [call(node.port, f"/v1/ns/{ns}/entries?timeout=2s") for node in nodes]
        if any(status == 200 for status, _ in answers):
            return False, f"ok: the entries were read after {time.monotonic() - began:.0f} s"
    for node in nodes:
        print(
            node.name,
            "in the child:",
            {name: node.replica(child).get(name) for name in ("leads", "commit", "too_full")},
        )
    return (
        True,
        f"FAULT: all 3 members run, and for 40 s no node served the saved entries: {answers[0][0]} {answers[0][1].get('code')}",
    )


main(scene)
