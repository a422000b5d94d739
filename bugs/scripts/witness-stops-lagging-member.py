"""Five members, no restore, no reboot. A lagging member catches up from a deposed leader, with a witness from the other side,
and rejects that leader's honest batch. Killed at that moment on a slow disk, it stops itself at its next start, and loses its gate.

With --control it cannot reach the witness."""

import signal
import subprocess
import threading
import time

import keelway
from recordkit import CONTROL, main, until


def attempt(net):
    a, b, c, d, e = net.nodes
    owner, bidder = keelway.Key.generate(), keelway.Key.generate()
    house = keelway.connect(c.url, net.id, key=owner)
    ns = house.create("lot")
    house.grant(ns, bidder.public)
    b.stop(signal.SIGTERM)
    for n in range(100):  # The copy takes a moment.
        house.write(ns, bytes(1 << 20))
    a.stop(signal.SIGTERM), a.start()  # So its log in memory no longer reaches back to b's. So would 128 MiB of writes.
    until("a is up", a.status)
    committee = net.place(ns, [a, b, c, d, e])
    guest = keelway.connect(a.url, net.id, key=bidder, timeout=2)
    guest.write(ns, "a bid through a")
    time.sleep(0.5)

    net.cut([a], [c, d, e])  # An idle leader does not notice.
    house.revoke(ns, bidder.public)
    leader = until(
        "the others have a leader",
        lambda: next((one for one in (c, d, e) if one.replica(committee).get("leads")), None),
    )
    witness = next(one for one in (c, d, e) if one is not leader)
    apart = [one for one in (c, d, e) if one is not witness or CONTROL]
    time.sleep(0.5)
    drop = lambda others: "".join(
        f"-A INPUT -s {x.host} -d {y.host} -p tcp --syn -j REJECT --reject-with tcp-reset\n"
        for one in others
        for x, y in ((b, one), (one, b))
    )
    net.cut([a], [c, d, e], more=drop([c, d, e]))
    seen = len(b.log())
    b.start()
    until("b follows a", lambda: f"catching up with committee {committee}" in b.log()[seen:], 8)
    time.sleep(0.3)
    net.cut([a], [c, d, e], more=drop(apart))
    until("b has caught up", lambda: b.replica(committee).get("applied", 0) >= a.replica(committee)["applied"], 20)
    print("terms of a, b and the new leader:", *[one.replica(committee)["term"] for one in (a, b, leader)])
    if b.replica(committee)["term"] >= leader.replica(committee)["term"]:  # b asked the witness for a vote first.
        net.cut(), house.write(ns, "after"), time.sleep(3)
        return None

    slow = [
        "strace",
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-p",
        str(b.child.pid),
        "-e",
        "trace=fdatasync",
        "-e",
        "inject=fdatasync:delay_exit=100ms",
    ]
    net.helpers.append(subprocess.Popen(slow, stderr=subprocess.DEVNULL))
    time.sleep(0.5)

    def bid(n):
        try:
            guest.write(ns, f"a bid that only a holds {n}")
        except keelway.WriteError:
            pass

    threading.Thread(target=bid, args=[0]).start()
    time.sleep(0.15)
    threading.Thread(target=bid, args=[1]).start()
    end = time.time() + 2
    while time.time() < end and "rejected a batch" not in b.log():
        time.sleep(0.005)
    time.sleep(0.02)
    b.stop(), b.start()
    time.sleep(3)
    code = b.child.poll()
    said = [
        line.split(" ", 1)[1].strip()
        for line in b.log().splitlines()
        if "rejected a batch" in line or " ERROR " in line or line.startswith("error")
    ]
    print(*b.log().splitlines()[-6:], sep="\n")
    if code is not None:
        b.start()
        print("at the next start it is gated:", until("b is up", lambda: b.replica(committee))["gated"])
    net.cut()
    print("after the cut heals, a write is saved at", house.write(ns, "after").seq)
    rejected = any("rejected a batch" in line for line in said)
    stands = rejected or code is not None
    return (
        stands,
        f"{'FAULT' if stands else 'ok'}: an honest batch was rejected: {rejected}; at its next start the member {'ran on' if code is None else f'exited {code}'}",
    )


def scene(net):
    net.found(5, 5)
    for _ in range(6):
        if result := attempt(net):
            return result
        net.nodes.append(net.nodes.pop(0))  # Who is heard first depends on the nodes' keys.
    raise RuntimeError("b never stayed in the old term")


main(scene)
