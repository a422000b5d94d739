"""A founding steward's key is rotated out and revoked with `--grants fall`. The stewards admit the operators again, one by one.
The first grants another founder's key `writer` on the roster, and revokes it. The control lets the steward's grants stand."""

from operatorkit import *

with Network(4, ("--members", "3")) as net:
    net.key("heir")
    net.ok("ns", "rotate", net.id, "heir", "--key", "steward")
    net.ok("revoke", net.id, "steward", "--key", "heir", "--grants", "stand" if CONTROL else "fall")
    net.ok("operator", "admit", "op-n1", "--key", "heir")
    before = len(net.ok("operator", "list"))
    before == 4 or setup_failed("the founders did not stay operators")
    others = ["op-n2", "op-n3", "op-n4"]
    net.ok("grant", net.id, *others, "--key", "op-n1")
    revoked = net.run("revoke", net.id, *others, "--key", "op-n1", "--timeout", "4s")
    after = net.ok("operator", "list")
    again = net.run("operator", "admit", "op-n2", "--key", "heir")
    print(revoked, after, again, net.text("status", "--nodes")[1], sep="\n")
finish(
    len(after) < before,
    f"a mere operator's revocation exits {revoked[0]}; operators: {before} before, {len(after)} after; "
    f"the stewards' new admission exits {again[0]}",
)
