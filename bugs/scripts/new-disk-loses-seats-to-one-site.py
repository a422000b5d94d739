"""Four nodes stand in three sites. The only node of one site fills its disk, and its operator gives it a large one, with `--new-disk`.
It does not get its seats back. They go to the fourth node, so one site then holds a majority, for a day. Default settings.

With --control the disk is replaced before it is full."""

from shelfkit import *
from operatorkit import join

with Net(3, disk_mib=700, small={"n3"}) as net:
    small = net.nodes[2]
    net.create("big")
    join(net, "n4", site="n1")
    members = lambda: sorted(net.ok("ns", "show", "big", "--timeout", "30s")[0]["members"])
    time.sleep(30)
    "n3" in members() or give_up(f"n3 is not among {members()}")
    with net.client() as client:
        while not CONTROL and not any(seat["too_full"] for seat in seats(small)):
            for _ in range(8):
                client.write("big", bytes(1_000_000))
    time.sleep(15)
    small.stop()
    subprocess.run(["umount", net.mounts.pop()], check=True)
    small.start("--new-disk") or give_up("--new-disk did not start: " + last_line(small))
    time.sleep(45)
    after, held = members(), len(seats(small))
finish(
    "n3" not in after,
    f"n1 and n4 share a site; 45 s after n3 got a large disk it holds {held} seats, and the members are {after}",
)
