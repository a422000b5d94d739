"""`operator rotate` must not say `saved` unless the new key has taken the operator's place.

The stewards replace an operator's key with a wrong one, and run the command again with the right one.
With --control the second command names the operator's present key.
"""

from restorekit import *

with Network() as net:
    first = net.ok("key", "show", "op-n1")[0]["key"]
    wrong, right = net.key("wrong"), net.key("right")
    net.ok("operator", "rotate", first, wrong, "--key", "steward")
    code = net.text("operator", "rotate", wrong if CONTROL else first, right, "--key", "steward")[0]
    nodes = {one["key"]: one["nodes"] for one in net.ok("operator", "list")}
finish(
    code == 0 and wrong in nodes,
    f"it exits {code}. The wrong key has {nodes.get(wrong)} nodes, and the right one {nodes.get(right)}",
)
