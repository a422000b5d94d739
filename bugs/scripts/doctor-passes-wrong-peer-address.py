"""`node doctor` must exit 1 if the node's advertised peer address does not lead to its peer port.

n3 advertises its client port, and then n2's peer address, as after a slip or a copied command. No node can dial it.
It is also right for `node init` or `node add` to refuse the address. With --control n3 advertises a closed port.
"""

from chorekit import *

with Network(3, THREE) as net:
    _, other, node = net.nodes
    slips = (
        {"a closed port": free_port()} if CONTROL else {"its client port": node.client, "n2's peer port": other.peer}
    )
    passed = []
    for slip, port in slips.items():
        node.stop()
        code = net.text("node", "init", "--peers-advertise", f"127.0.0.1:{port}", cwd=node.folder)[0]
        code = code or net.text("node", "add", node.folder / "card.toml", "--key", "op-n3")[0]
        node.start()
        time.sleep(4)
        if not code:
            code, out, _ = net.text("node", "doctor", "--config", node.config)
            print(out)
        passed += [slip] * (code == 0)
finish(bool(passed), f"`doctor` passes a node that advertises: {', '.join(passed) or 'no wrong address'}")
