"""A network of three nodes cannot replace a node's key.

Promise (docs/security.md): replace a node's key if it may have leaked.

Steps: three nodes hold every committee. `node rotate-key` on one of them must end with 0 within 20 s.
With --control there is a fourth node, and the first is drained, as the manual says.

Cause: the node's seat is dormant until a move has seated its new key, and the joint charter of that move needs both other members.
The loss of either would then cost the committee its majority for good, so the command refuses.
"""

from decreekit import *

with Network(3, THREE) as net:
    node, operator = net.nodes[0], "op-n1"
    net.create("orders")
    if CONTROL:
        join(net, "n4")
        net.ok("node", "drain", node.name, "--key", operator)
    said = []

    def rotates():
        said.append(net.text("node", "rotate-key", "--config", node.config, "--key", operator))
        return said[-1][0] == 0

    is_rotated = wait(rotates, 120 if CONTROL else 20)
finish(not is_rotated, f"`rotate-key` exits {said[-1][0]}: {said[-1][1].splitlines()[0]}")
