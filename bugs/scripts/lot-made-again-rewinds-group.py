"""A group that has dealt with a lot which a recovery loses whole must not silently give other bids under its numbers.

A group runs, and the nodes are copied. A lot is created, and the group takes its 10 bids. The copies are restored, and all is
resumed. The app creates the lot again and saves 12 bids. The next run must report that lot, or give nothing under a number that it gave
before. With --control the lot is created before the copies are made, so only its bids are lost.
"""

from connectorskit import *

with Network() as net:
    lots(net, "old", *["lot"] * CONTROL)
    pipe = ("pipe", "--app", "house", "--group", "mail", "--exec")
    net.ok(*pipe, "cat >> before")
    group = lag(net, "mail")["group"]
    time.sleep(1)
    copy_folders(net, "copy")
    (ns,) = lots(net, "lot")
    save(net, "lost", 10, "lot")
    net.ok(*pipe, "cat >> before")
    restore(net, "copy", group)
    net.ok("ns", "resume", "house", "--app")
    lots(net, "lot")
    save(net, "new", 12, "lot")
    why = net.text(*pipe, "cat >> after")[2]
    before, after = (
        {line["seq"]: line["data"] for line in lines_in(net.home / name) if line["kind"] == "data"}
        for name in ("before", "after")
    )
    reused = [seq for seq in after if before.get(seq, after[seq]) != after[seq]]
finish(
    bool(reused) and ns not in why,
    f"the run {'reports' if ns in why else 'does not report'} the lot, and gives other bids under {len(reused)} numbers that it gave before",
)
