"""A restored member copies a later term's entries from its witness, and then rejects the
honest batch of the deposed leader that it is catching up from."""

import shutil
import signal
import subprocess
import threading
import time

import keelway
from recordkit import CONTROL, main, until


def attempt(net):
    a, b, c = net.nodes
    owner, bidder = keelway.Key.generate(), keelway.Key.generate()
    house = keelway.connect(c.url, net.id, key=owner)
    ns = house.create("lot")
    house.grant(ns, bidder.public)
    (
        b.stop(signal.SIGTERM),
        shutil.rmtree(b.folder / "backup", True),
        shutil.copytree(b.data, b.folder / "backup"),
        b.start(),
    )
    for n in range(20):
        house.write(ns, f"bid {n}")
    a.stop(signal.SIGTERM), a.start()  # So its log in memory no longer reaches back to the backup.
    until("a is up", a.status)
    committee = net.place(ns, [a, b, c])
    guest = keelway.connect(a.url, net.id, key=bidder, timeout=2)
    guest.write(ns, "a bid through a")

    def bid(n):
        try:
            guest.write(ns, f"a bid that only a holds {n}")
        except keelway.WriteError:
            pass

    time.sleep(0.5)
    net.cut([a], [b, c])  # An idle leader does not notice.
    house.revoke(ns, bidder.public)  # b and c have elected a leader.
    net.nodes.remove(a)
    until(
        "b leads",
        lambda: (
            (seat := net.seat(ns)) and (seat[0] is b or not c.admin("/transfer", {"committee": committee, "to": b.key}))
        ),
    )
    net.nodes.insert(0, a)
    house.head(ns), time.sleep(0.5)
    sockets = subprocess.run(["ss", "-Htn", "src", b.host, "dst", a.host], capture_output=True, text=True).stdout
    ports = [[end.split(":")[1] for end in line.split()[3:5]] for line in sockets.splitlines()]
    # What the dead process had left unsent dies with it, as it would with its machine.
    dead = "".join(
        f"-A INPUT -s {b.host} -d {a.host} -p tcp --sport {ours} --dport {theirs} -j DROP\n" for ours, theirs in ports
    )
    b.stop()
    if not CONTROL:
        shutil.rmtree(b.data), shutil.copytree(b.folder / "backup", b.data)
    net.cut([a], [c], more=dead)
    for n in range(3):
        threading.Thread(target=bid, args=[n]).start()
    time.sleep(0.05)
    b.start()
    time.sleep(3)
    net.cut()
    house.write(ns, "after")
    until(
        "all have rejoined",
        lambda: all(
            not seat["gated"] and not seat["catching_up"] for node in net.nodes for seat in node.status()["replicas"]
        ),
    )
    return [
        f"{node.name}: {line.split(': ', 1)[1]}"
        for node in net.nodes
        for line in node.log().splitlines()
        if "rejected a batch" in line or "stopping: " in line
    ]


def scene(net):
    net.found()
    for tries in range(1, 11):
        if said := attempt(net):
            return True, f"FAULT: at try {tries}, though no node lied, {said[0]}"
    return False, "ok: no batch was rejected in 10 tries"


main(scene)
