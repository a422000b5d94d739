"""A move is called off, and its leader fails just then. The next leader is asked to move to one of the same newcomers, and that
move never ends, however often it is asked for. With --control the second move is asked for 3 s later."""

import signal
import subprocess
import threading
import time

import keelway
from recordkit import CONTROL, main, until


def attempt(net, owner, ns):
    a, b, c, new, down = net.nodes
    move = lambda leader, *nodes: leader.admin(
        "/move", {"committee": committee, "nodes": [node.key for node in nodes]}
    )[0]
    committee = net.place(ns, [a, b, c])
    clients = [keelway.connect(node.url, net.id, key=owner, timeout=20) for node in (a, b, c)]

    def follow(client):
        try:
            for _ in client.read(ns, follow=True):
                pass
        except Exception:
            pass

    for client in clients[1:]:  # Ordinary readers, so b and c make certificates of their own.
        threading.Thread(target=follow, args=[client], daemon=True).start()
    move(a, a, new, down)  # It waits for the node that is down.
    until("the newcomer is a learner", lambda: new.replica(committee).get("applied"))
    slow = [
        "strace",
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        "trace=fdatasync",
        "-e",
        "inject=fdatasync:delay_exit=100ms",
        "-p",
    ]
    tracers = [subprocess.Popen([*slow, str(node.child.pid)], stderr=subprocess.DEVNULL) for node in (b, c)]
    net.helpers += tracers
    time.sleep(1)

    before, end = a.replica(committee)["last_index"], time.time() + 5
    move(a, a, b, c)  # The operator calls the move off.
    while a.replica(committee)["last_index"] == before and time.time() < end:
        pass  # The leader may hold that back for 2.5 s, and what follows is timed from its entry in the log.
    threading.Thread(target=lambda: clients[0].write(ns, "a write"), daemon=True).start()
    time.sleep(0.04)
    net.cut([a], [b, c], both_ways=False)
    until("the learner has left", lambda: not new.replica(committee), 5)
    print(
        "applied of a, b and c:",
        *[
            (seat["applied"], seat["last_index"], len(seat["learners"]))
            for seat in (node.replica(committee) for node in (a, b, c))
        ],
    )
    a.stop(), net.cut()
    if CONTROL:
        time.sleep(3)
    end = time.time() + 10
    while not any(move(node, b, c, new) in (200, 202, 204) for node in (b, c)) and time.time() < end:
        time.sleep(0.01)
    for tracer in tracers:
        tracer.terminate()
    a.start()

    def has_arrived():
        leader, seat = net.seat(ns) or (None, None)
        if seat and set(seat["members"]) == {b.key, c.key, new.key} and not seat["outgoing"]:
            return True
        if leader:
            move(leader, b, c, new), time.sleep(1)

    try:
        return not until("the move ends", has_arrived, 45)
    except RuntimeError:
        seat = net.seat(ns)[1]
        print(
            f"the newcomer is a learner of {seat['committee']}: {seat['learners'] == [new.key]}; it answers: {bool(new.status())};",
            f"it holds a replica: {bool(new.replica(seat['committee']))}",
        )
        move(net.seat(ns)[0], a, b, c), time.sleep(1)
        net.place(ns, [a, b, c]), net.place(ns, [b, c, new])
        print("once called off and begun afresh, the same move ends")
        return True


def scene(net):
    net.found(5, 3)
    owner = keelway.Key.generate()
    ns = keelway.connect(net.nodes[0].url, net.id, key=owner).create("lot")
    net.place(ns, net.nodes[:3])
    net.nodes[4].stop(signal.SIGTERM)
    for tries in range(1, 7):
        if attempt(net, owner, ns):
            return (
                True,
                f"FAULT: at try {tries}, a move among three live nodes had not ended after 45 s, though asked for every second",
            )
    return False, "ok: the move ended in each of 6 tries"


main(scene)
