"""Three operators run four nodes, and one operator's only node has a disk that is too small for the data. It is replaced, drops its copy, and so has
room. The committee then moves back to it, fills it, gives up, and begins again, with no end and with no write. With --control the fourth node has an
operator of its own."""

from shelfkit import *
from operatorkit import join, repair

with Net(3, disk_mib=700, small={"n3"}, before_start=repair(dead_after="15s")) as net:
    small = net.nodes[2]
    join(net, "n4", operator=None if CONTROL else "op-n1")
    net.create("big")
    with net.client() as client:
        while not any(seat["too_full"] for seat in seats(small)):
            for _ in range(8):
                client.write("big", bytes(1_000_000))
    replaced = wait(lambda: "n3" not in net.ok("ns", "show", "big")[0]["members"] and free_mib(small) > 520, 90)
    began, fills, has_room, least = now(), [], free_mib(small) > 520, 999
    while now() - began < 230:
        least = min(least, free := free_mib(small))
        if has_room and free < 480:
            fills.append(round(now() - began))
        has_room = free > 520 or (has_room and free >= 480)
        time.sleep(0.2)
    print(
        *sorted(
            line[11:200]
            for node in net.nodes
            for line in node.log().split("\n")
            if "no room" in line or "uneven" in line or "too full" in line
        ),
        sep="\n",
    )
finish(
    len(fills) >= 3,
    f"n3 was {'' if replaced else 'not '}replaced; with no writes it was filled again at {fills} s, down to {least} MiB free",
)
