"""An operator whose admission has fallen retires a node, and is later admitted again.

With --control it retires the node before its admission falls.
"""

from operatorkit import *


def standing():
    return {one["name"]: one["standing"] for one in net.ok("status")[0]["nodes"]}.get("n4", "shut out")


with Network(before_start=repair(review_every="1s")) as net:
    second, operator = net.key("second"), net.key("op-n4")
    net.ok("operator", "admit", operator, "--key", "steward")
    n4 = join(net, "n4")
    retire = lambda: net.text("node", "retire", "n4", "--wait", "--key", "op-n4")
    if CONTROL:
        told = retire()
    net.ok("ns", "rotate", net.id, second, "--key", "steward")
    net.ok("revoke", net.id, "steward", "--grants", "fall", "--ungranted", "--key", "second")
    if not CONTROL:
        told = retire()
    print("node retire:", told)
    wait(lambda: standing() == "shut out", 20) or setup_failed("it was not shut out")
    net.ok("operator", "admit", operator, "--key", "second")
    wait(lambda: seats(n4)["total"], 20)
    found, held = standing(), seats(n4)["total"]
finish(
    told[0] == 0 and found == "serving",
    f"`node retire` exits {told[0]} with {told[1].strip()!r}; after the new admission n4 is {found}, with {held} seats",
)
