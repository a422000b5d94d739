"""A site goes dark: a gateway and two members of five drop all packets. The other three members serve at once, but the Rust
client doubles its wait with each silent dial. So a Python client of that gateway, which knows all members, is out for
46 s, and no command works with a profile that lists those three first. --control makes the same nodes refuse connections."""

import keelway
from recordkit import *


def scene(net):
    nodes = net.found(6, 5)
    ns = net.run("ns", "create", "lot")["ns"]
    net.place(ns, nodes[1:][::-1])
    # Members are named in one order to every client. The two that come first share the gateway's site.
    named = call(nodes[0].port, f"/v1/ns/{ns}")[1]["members"]
    dark = [nodes[0], *(node for name in named[:2] for node in nodes if node.name == name)]
    lit = [node for node in nodes if node not in dark]
    net.place(ns, lit + dark[1:])
    for node in dark + lit:
        net.run("profile", "add", "site", "--network", net.id, "--key", "steward", "--node", node.url)
    client = keelway.connect(nodes[0].url, net.id, key=keelway.Key.load(net.folder / "home/keys/steward.key"))
    client.write(ns, "a bid")  # Its certificate has an unknown charter, so the client learns the members.
    if not CONTROL:
        net.cut(more="".join(f"-A INPUT -p tcp --{end}port {node.port} -j DROP\n" for node in dark for end in "sd"))
    for node in dark:
        node.stop()
    began = time.monotonic()
    command = subprocess.Popen(
        [net.binary, "write", "lot", "a bid", "--profile", "site", "--json"],
        env=net.env,
        stdout=subprocess.PIPE,
        text=True,
    )
    direct = net.run("write", "lot", "a bid", "--node", lit[0].url), time.monotonic() - began
    unknown = 0
    while time.monotonic() - began < 120:
        try:
            client.write(ns, "another bid")
            break
        except keelway.WriteError:
            unknown += 1
    took = time.monotonic() - began
    return unknown > 0 or command.wait() != 0, (
        f"a live node saved a write after {direct[1]:.1f} s; Python needed {took:.0f} s, and {unknown} of its writes failed; "
        f"the command with all six nodes in its profile exited {command.wait()}"
    )


main(scene)
