"""A job must get a lot's bids, or hear that a trim of the catalog took listings which it never read.

A recovery loses five grants in a catalog that the job had read. A lot is then listed, and its listing is trimmed.
With --control there are no such grants, so the recovery loses nothing.
"""

from connectorskit import *

with Network() as net:
    out = net.home / "out"
    job = ("pipe", "--app", "house", "--cursor", "places", "--exec", f"cat >> {out}")
    lots(net, "old")
    copy_folders(net, "copy")
    for number in range(0 if CONTROL else 5):
        net.ok("grant", "house", net.key(f"seller{number}"))
    net.ok(*job)
    restore(net, "copy")
    net.ok("ns", "resume", "house", "--app")
    lots(net, "new")
    save(net, "bid", 3, "new")
    net.ok("ns", "trim", "house", "--below", net.ok("app", "list", "house")[-1]["seq"] + 1, "--era", 1)
    code, got = net.text(*job)[0], data_in(out)
finish(code == 0 and not got, f"the job exits {code} with {len(got)} of the new lot's 3 bids")
