"""Two founders are called node1 and Node1. Each operator then adds its own card again, and drains its own node by its exact name.

With --control the second is called node2.
"""

from operatorkit import *

CALLED = {"n1": "node1", "n2": "node2" if CONTROL else "Node1"}
plain_init = Node.init


def init(node, *flags, url=None):
    plain_init(node, *flags, url=url)
    node.net.ok("node", "init", "--name", CALLED.get(node.name, node.name), cwd=node.folder)


Node.init = init
network_found = Network.ok


def ok(net, *args, **how):
    if args[:2] == ("network", "found") and not CONTROL and net.text(*args)[0]:
        finish(False, "`network found` refuses the two names")
    return network_found(net, *args, **how)


Network.ok = ok
with Network(5, found=("--no-tickets", "--members", "3")) as net:
    answers = {}
    for node in net.nodes[:2]:
        name, key = CALLED[node.name], f"op-{node.name}"
        answers[f"add {name}"] = net.text("node", "add", node.folder / "card.toml", "--key", key)
        answers[f"drain {name}"] = net.text("node", "drain", name, "--key", key)
    print(*answers.items(), sep="\n")
failed = [what for what, answer in answers.items() if answer[0] or what.split()[1] not in answer[1]]
finish(failed, f"these fail for the node's own operator: {failed}")
