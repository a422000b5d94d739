"""In a network that was once recovered, a node may never get back into a committee whose large namespaces are written now and then.

Four nodes are put back from copies once, and recovered. Nothing is lost. 60 namespaces have 8,400 writers each, and each gets a write every 30 s.
n3 and n4 then take turns in the shared committee, up to 25 times. No node fails. With --control there is no recovery.
"""

from restorekit import *

keelway = python_sdk()

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    n4 = join(net, "n4")

    if not CONTROL:
        copy_folders(net, "backup")
        restore(net, "backup")

    move(net, "00/0", [n1, n2, n4], 40) or setup_failed("n3 does not leave")
    client = keelway.connect([n1.url], net.id, key=own_key(net), timeout=60)
    keys = [keelway.Key.generate().public for _ in range(8400)]
    rooms = [net.create(f"room{number}") for number in range(60)]
    for room in rooms:
        net.ok("ns", "resume", room)
        for first in range(0, len(keys), 4200):
            client.grant(room, keys[first : first + 4200], "writer")
    is_writing = True

    def write():
        while is_writing:
            for room in rooms:
                if is_writing:
                    background(client.write, room, "a bid")
                    time.sleep(0.5)

    background(write)
    time.sleep(35)
    for turn in range(1, 26):
        third = n3 if turn % 2 else n4
        if not (has_moved := move(net, "00/0", [n1, n2, third], 60)):
            break
        time.sleep(3)
    seats = [(seat["committee"], seat["applied"], seat["catching_up"]) for seat in third.status()["replicas"]]
    is_writing = False
    if not has_moved:
        print("once the writes stop, the move ends:", bool(move(net, "00/0", [n1, n2, third], 90)))
    time.sleep(2)
    client.close()
finish(
    not has_moved,
    f"return {turn} ended within 60 s: {bool(has_moved)}. {third.name}'s seats (committee, applied, copying): {seats}",
)
