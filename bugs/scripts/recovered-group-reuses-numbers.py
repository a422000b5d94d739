"""A sink that tells repeats as docs/apps.md says, must not lose new entries after a recovery.

A group takes six bids. A recovery loses them, and the group's own last entries too. Five other bids get their numbers.
A line's `time` must tell the two apart. With --control the worker has a cursor file, and so fails as diverged.
"""

from restorekit import *

with Network() as net:
    net.create("orders")
    pipe = ("pipe", "orders", *(("--cursor", "at") if CONTROL else ("--group", "books")))
    net.ok(*pipe, "--exec", "cat")
    groups = [] if CONTROL else [net.ok(*pipe, "--lag")[0]["group"]]
    time.sleep(2)
    copy_folders(net, "old")
    save(net, "lost", 6)
    seen = {(entry["seq"], entry["time"]) for entry in net.ok(*pipe, "--exec", "cat")}
    restore(net, "old", "orders", *groups)
    saved = save(net, "new", 5)
    code, entries, why = net.run(*pipe, "--exec", "cat")
    missed = sum(entry["seq"] in saved and (entry["seq"], entry["time"]) in seen for entry in entries)
finish(code == 0 and missed > 0, f"the worker exits {code}, and {missed} of 5 new bids look like repeats. {why}")
