"""`ns create` of a lot that exists, with two new settings, wipes the parts of its retention and placement that it was not given,
and exits 0 in silence. --control gives the same flags to `ns set`."""

from recordkit import *


def scene(net):
    net.found()
    net.run("ns", "create", "lot")
    net.run("ns", "set", "lot", "--max-age", "30d", "--sites", "s0,s1,s2")
    done = net.command(
        "ns", "set" if CONTROL else "create", "lot", "--close-at", "1h", "--max-size", "10GB", "--members", 3
    )
    policy = net.run("ns", "policy", "lot")
    return policy["max_age_ms"] is None or not policy["sites"], (
        f"exit {done.returncode}, standard error {done.stderr!r}: the age is {policy['max_age_ms']}, and the sites are {policy['sites']}"
    )


main(scene)
