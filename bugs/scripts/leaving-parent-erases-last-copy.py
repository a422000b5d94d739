"""A former member must keep the last copy of a child's writes though it has left the healthy parent committee too.

n3 sits on the first committee and on that of a lot, and is killed just after many writes to the lot. Both committees move
on without it, and the lot's new members then lose their disks. The operators start every node, as the manual says, back
them up and recover. The writes must end in the recovered log or in an archive.
With --drain n3 leaves the first committee only after its start, which takes no race. With --control it keeps that seat.
"""

from concurrent.futures import ThreadPoolExecutor

from decreekit import *

DRAIN = "--drain" in sys.argv

with Network(3, THREE, STILL) as net:
    *staying, former = net.nodes
    *rest, spare = [join(net, f"n{number}") for number in (4, 5, 6, 7)]
    names = [f"lot{number}" for number in range(1 if DRAIN else 1500)]
    _, lot = min(zip(ThreadPoolExecutor(4).map(net.create, names), names))
    move_namespace(net, lot, [former, *rest[:2]])
    settle(net, "after the move")
    saved = save(net, "old", 5, lot)
    files = nightly(net, [former])
    saved |= save(net, "new", 15_000, lot)
    read_at(net, former, lot, 20) == saved or setup_failed("n3 does not serve the writes")
    time.sleep(0.3)
    former.stop(signal.SIGKILL)
    move_namespace(net, lot, rest)
    CONTROL or DRAIN or move(net, "00/0", [*staying, spare]) or setup_failed("the first committee does not move")
    time.sleep(3)
    cut_power(rest)

    power_on([*rest, former], on_new_disks=rest)
    wait(lambda: len(former.status()["replicas"]) < 2, 30)
    if DRAIN and not CONTROL:
        net.ok("node", "drain", former.name, "--key", "op-n3", "--timeout", "30s")
        wait(lambda: not former.status()["replicas"], 90)
    time.sleep(10)  # The operator types the next command.
    for node in net.nodes:
        files += try_backup(net, node, "now")
    must_recover(net, files, resume=[lot])
    kept = read_at(net, staying[0], lot, 20) or {}
    archives = archived(net.nodes)
    gone = [text for seq, text in saved.items() if kept.get(seq) != text and text.encode() not in archives]
finish(bool(gone), f"{len(gone)} of the {len(saved)} saved writes on n3's sound disk are in no log and no archive")
