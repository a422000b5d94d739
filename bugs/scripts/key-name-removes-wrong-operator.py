"""`operator remove NAME` must not remove another operator than the one that `operator list` shows under that name.

The steward is an operator too. Its local key is `op-n1`, and the roster calls it "Acme". Another operator calls itself
`op-n1`, and the steward removes it by that name. Acme must stay. It is right for the command to ask for a key.
With --control the other operator's name is no local key's.
"""

from chorekit import *

NAME = "dune" if CONTROL else "op-n1"

with Network(4, THREE) as net:
    for node, name in ((net.nodes[0], "Acme"), (net.nodes[3], NAME)):
        net.ok("node", "init", "--operator-name", name, cwd=node.folder)
        net.ok("node", "add", node.folder / "card.toml", "--key", f"op-{node.name}")
    said = net.text("operator", "remove", NAME, "--key", "steward")
    left = sorted(operator["name"] for operator in net.ok("operator", "list"))
finish("Acme" not in left, f"`operator remove {NAME}` gives {said}, and leaves {left}")
