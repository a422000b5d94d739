"""A true vouch outlives its purpose: the vouched process, paused and thawed after a snapshot of its disk ran elsewhere, loses a
saved write. No note is copied, and nobody vouches for the copy. With --control nobody vouches at all."""

import copy
import shutil
import signal
import time

import keelway
from recordkit import CONTROL, call, main, until


def write(node, net, key, ns, data, timeout=15):
    with keelway.connect(node.url, net.id, key=key, timeout=timeout) as client:
        try:
            return client.write(ns, data).seq
        except keelway.WriteError as error:
            return type(error).__name__


def scene(net):
    a, b, c = net.found()
    owner = keelway.Key.generate()
    with keelway.connect(b.url, net.id, key=owner) as client:
        ns = client.create("orders")
    is_whole = lambda *nodes: all(
        (seats := node.status().get("replicas")) and not any(seat["gated"] or not seat["leader"] for seat in seats)
        for node in nodes
    )

    # a reboots while c is away, and its operator vouches, as `status` advises. That is true: its disk was never copied.
    c.stop(), a.stop(), a.lose_notes(), a.start()
    until("a is up", a.status)
    if not CONTROL:
        net.run("node", "vouch", "--config", a.folder / "node.toml")
        write(b, net, owner, ns, "after the vouch")
    c.start()
    until("all have rejoined", lambda: is_whole(a, b, c))
    committee = net.place(ns, [b, a, c])
    write(b, net, owner, ns, "all is well")
    time.sleep(1)

    # a's machine hangs. An atomic snapshot of its disk is started on another host, without the note, and rejoins.
    a.send(signal.SIGSTOP)
    twin = copy.copy(a)
    twin.name, twin.host, twin.port, twin.folder, twin.child = "twin", "127.0.1.9", 14101, net.folder / "twin", None
    twin.data, twin.url = twin.folder / "disk" / "data", f"http://127.0.0.1:{twin.port}"
    shutil.copytree(a.folder, twin.folder, ignore=shutil.ignore_patterns("log"))
    text = (twin.folder / "node.toml").read_text().replace(a.host, twin.host).replace("/n0", "/twin")
    for step in (-1, 0, 1):
        text = text.replace(f":{a.port + step}", f":{twin.port + step}")
    (twin.folder / "node.toml").write_text(text)
    net.nodes.append(twin), twin.start()
    until("the copy has rejoined", lambda: is_whole(twin), 40)
    write(b, net, owner, ns, "the copy has rejoined")
    until("c holds that", lambda: c.replica(committee)["last_index"] == b.replica(committee)["last_index"])

    # c restarts. Meanwhile b and the copy save a write. Then the copy is shut down, b is cut off, and a's machine thaws.
    c.stop()
    first = write(b, net, owner, ns, "the first")
    twin.stop(), net.cut([b], [a, c])
    a.send(signal.SIGCONT), c.start()
    until("c is up", c.status)
    second = write(c, net, owner, ns, "the second")
    net.cut()
    time.sleep(12)
    token = owner.token(ns, expires=time.time() + 60)
    for node in (a, b, c):
        status, answer = call(node.port, f"/v1/ns/{ns}/entries?token={token}&from={first}&timeout=3s")
        print(
            node.name,
            "runs" if node.child.poll() is None else "has exited",
            status,
            [(one["seq"], one.get("data")) for one in answer.get("entries", ())],
        )
        print(
            "  its complaints:",
            [line for line in node.log().splitlines() if " ERROR " in line or "rejected" in line][-2:],
        )
    if not isinstance(first, int):
        raise RuntimeError(f"the first write was {first}")
    stands = isinstance(second, int) and second <= first
    return stands, f"{'FAULT' if stands else 'ok'}: one write was saved at {first}, and a later one got {second}"


main(scene)
