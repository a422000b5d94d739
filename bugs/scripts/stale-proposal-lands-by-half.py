"""A proposal that went stale before anybody submitted it lands by half if the submitting key may not read, and closes the lot for good.

Two owners sign `ns set --close-at 6s --max-size 1GB`. The age is then lifted. A courier submits the stale proposal.
With --control an owner submits it."""

from operatorkit import *

with Network() as net:
    for name in ("ann", "ben", "courier"):
        net.key(name)

    def propose(file, *args):
        made = net.ok(*args, "--propose", file, "--key", "ann")
        net.ok("sign", file, "--key", "ann"), net.ok("sign", file, "--key", "ben")
        return made[0]["ns"]

    ns = propose(
        "create", "ns", "create", "lot", "--owners", "ann,ben", "--threshold", "2", "--max-age", "1h", "--open"
    )
    net.ok("submit", "create", "--key", "courier")
    propose("stale", "ns", "set", ns, "--close-at", "6s", "--max-size", "1GB")
    propose("lift", "ns", "set", ns, "--max-age", "none")
    net.ok("submit", "lift", "--key", "ann")
    code, out, err = net.text("submit", "stale", "--key", "ann" if CONTROL else "courier")
    print(code, out, err)
    time.sleep(7)
    size = net.ok("ns", "policy", ns, "--key", "ann")[0]["last_seq"]
    bid = net.run("write", ns, "a bid")[1][0]
finish(
    size > 2,
    f"submit exits {code}, {size - 2} entries of the stale proposal are saved, and a bid is {bid['outcome']} ({bid['reason']})",
)
