"""The stewards' proposal to remove an operator says `saved`, and the operator stays with all its nodes.

Promise: `operator remove` bars an operator for ever, and retires all its nodes (docs/operators.md). Exit 0 means that it is
done (docs/cli.md).

Steps: two of three stewards must sign. They sign a change of an operator's key, and then the operator's removal. The change of
key is submitted first, by anybody who has the file. It passes if `submit` of the removal fails, or the operator is gone.
With --control the change of key is not submitted.

Cause: `operator remove` refuses a key that has been replaced, but only when it makes the proposal. `check_proposed`
(crates/keelway/src/commands/operate/stewards.rs) looks again at raises and changes of keys, and not at removals. So the roster
saves a second revocation of the former key."""

from decreekit import *


def propose(file: str, *command: str) -> None:
    net.ok(*command, "--propose", file)
    for steward in ("ann", "ben"):
        net.ok("sign", file, "--key", steward)


with Network(5, THREE, STILL) as net:
    for name in ("ann", "ben", "cat", "next"):
        net.key(name)
    net.ok("ns", "rotate", net.id, "ann,ben,cat", "--threshold", "2", "--key", "steward")
    propose("rotate.plan", "operator", "rotate", "op-n5", "next")
    propose("remove.plan", "operator", "remove", "op-n5")
    CONTROL or net.ok("submit", "rotate.plan")
    code, out, why = net.text("submit", "remove.plan")
    left = [one for one in net.ok("operator", "list") if one["name"] == "op-n5"]
    finish(
        code == 0 and bool(left),
        f"the removal exits {code} with {last(out + why)!r}, and the operator has {sum(one['nodes'] for one in left)} nodes in service",
    )
