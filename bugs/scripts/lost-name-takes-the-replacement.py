"""Naming as lost just the nodes that `recover plan` calls silent must not give up the last survivor.

n3 is retired and switched off, and its replacement takes the same name. Later n1 and n2 lose their disks. The operators
back up the survivor, and the steward gives `--lost` the names in "no answer from", as the message and the manual say.
If that message comes again, the steward adds `--lost-silent`, the manual's other cure. No node that answers may end up
named lost, and the first cure must work. With --control the replacement has a name of its own.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    *lost, dead = net.nodes
    join(net, "spare")
    net.create("orders")
    saved = save(net, "old", 5)
    net.ok("node", "retire", dead.name, "--wait", "--key", "op-n3", "--timeout", "60s")
    dead.stop()
    survivor = join(net, "n4", operator="op-n3", called="n4" if CONTROL else dead.name)
    move(net, "00/0", [*lost, survivor]) or setup_failed("the replacement gets no seat")
    files = nightly(net, lost)
    saved |= save(net, "new", 20)
    time.sleep(2)
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    files += try_backup(net, survivor, "now")

    flags, stops = [], []
    while (outcome := make_plan(net, files, *flags))[0]:
        print(f"`recover plan {' '.join(flags)}`:", why := outcome[2])
        ("no answer from " in why and len(stops) < 2) or setup_failed(why)
        stops.append(why.partition("no answer from ")[2].partition(": ")[0])
        # A name may be followed by its key, in brackets.
        names = ",".join(name.split()[-1].strip("()") for name in stops[-1].split(", "))
        flags += ["--lost-silent"] if flags else ["--lost", names]
    given_up = [node["name"] for node in outcome[1]["answering_lost"]]
    (why := carry_out(net, "orders")) and setup_failed(why)
    kept = read_at(net, lost[0], seconds=20) or {}
    members = max(len(seat["members"]) for node in running(net) for seat in node.status()["replicas"])
finish(
    bool(given_up) or len(stops) > 1 or kept != saved,
    f"the plan stopped {len(stops)} times and gave up these nodes that answer: {given_up}. "
    f"The committee has {members} members and {len(kept)} of {len(saved)} saved writes",
)
