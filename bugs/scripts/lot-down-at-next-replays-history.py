"""A job that begins with `--from next` must never get the bids from before it began.

One lot's committee is down during the job's first run. It comes back, and the job runs again with its cursor.
With --control the committee stays up.
"""

from connectorskit import *

with Network() as net:
    lots(net, "near", "far")
    save(net, "old", 20, "far")
    members, out = apart(net, "far"), net.home / "out"
    job = ("pipe", "--app", "house", "--from", "next", "--cursor", "places", "--exec", f"cat >> {out}")
    for node in [] if CONTROL else members:
        node.stop(signal.SIGKILL)
    first = net.text(*job, "--timeout", "3s")[0]
    for node in [] if CONTROL else members:
        node.start()
    new = list(save(net, "new", 1, "far").values())
    second, got = net.text(*job)[0], data_in(out)
finish(got != new, f"the runs exit {first} and {second}, and give {len(got)} bids where 1 is new")
