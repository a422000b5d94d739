"""In a network that was once restored, a node may never get back into a committee whose large namespaces are written now and then.

Four nodes are put back from copies once, and confirmed. Nothing is lost. 60 namespaces have 8,400 writers each, and each gets a write every 30 s.
n3 and n4 then take turns in the shared committee, up to 25 times. No node fails. With --control there is no restore.
"""

from operatorkit import *

keelway = python_sdk()

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    n4 = join(net, "n4")

    def settle(why):
        is_busy = lambda seat: seat["gated"] or seat["catching_up"] or seat["learners"] or seat["outgoing"]
        is_whole = lambda: not any(is_busy(seat) for node in net.nodes for seat in node.status()["replicas"])
        wait(lambda: is_whole() and "and 0 lack" in net.text("status")[1], 60) or setup_failed("not healthy " + why)

    def move(committee, nodes, seconds):
        keys = [key_of(node) for node in nodes]

        def has_moved():
            for node in running(net):
                for seat in node.status()["replicas"]:
                    if seat["committee"] == committee and seat["leads"]:
                        if sorted(seat["members"]) == sorted(keys) and not seat["outgoing"]:
                            return True
                        if sorted(seat["aim"]) != sorted(keys):
                            admin(node, "/move", {"committee": committee, "nodes": keys})

        return wait(has_moved, seconds)

    if not CONTROL:
        for node in net.nodes:
            node.stop()
        for node in net.nodes:
            (node.folder / "data").rename(node.folder / "old")
            shutil.copytree(node.folder / "old", node.folder / "data")
            reboot_notes(node)
            node.start()
        for node in net.nodes:
            net.ok("node", "confirm-restore", "--config", node.config)
        settle("after the restore")

    move("00/0", [n1, n2, n4], 40) or setup_failed("n3 does not leave")
    client = keelway.connect([n1.url], net.id, key=own_key(net), timeout=60)
    keys = [keelway.Key.generate().public for _ in range(8400)]
    rooms = [net.create(f"room{number}", "--public") for number in range(60)]
    for room in rooms:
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
        if not (has_moved := move("00/0", [n1, n2, third], 60)):
            break
        time.sleep(3)
    seats = [(seat["committee"], seat["applied"], seat["catching_up"]) for seat in third.status()["replicas"]]
    is_writing = False
    if not has_moved:
        print("once the writes stop, the move ends:", bool(move("00/0", [n1, n2, third], 90)))
    time.sleep(2)
    client.close()
finish(
    not has_moved,
    f"return {turn} ended within 60 s: {bool(has_moved)}. {third.name}'s seats (committee, applied, copying): {seats}",
)
