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
    policy = net.ok("ns", "policy", ns, "--key", "ann")[0]
parts = [policy["close_at"] is not None, policy["max_bytes"] is not None]
finish(
    parts != [code == 0] * 2 or policy["max_age_ms"] is not None,
    f"submit exits {code}, the closing time and the size are set: {parts}, and the age is {policy['max_age_ms']}",
)
