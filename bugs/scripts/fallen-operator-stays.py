"""A leaked steward key admits an operator, which adds a node. The stewards rotate, and revoke the leaked key with
`--grants after N`, so the admission falls. Is that key still an operator? The control removes it with `operator remove`."""

from rightskit import *

with Network(tickets=True) as net:
    rogue, app = net.new_key("rogue"), net.new_key("app")
    net.new_key("heir")
    admitted = net.ok("operator", "admit", "rogue", "--key", "steward")[0]["seq"]
    extra = Node(net, 3)
    net.ok(
        "node",
        "init",
        "--config",
        extra.config,
        "--name",
        "extra",
        "--site",
        "here",
        "--operator",
        "rogue",
        "--data",
        extra.data,
        "--notes",
        net.notes,
        "--network",
        net.id,
        "--join",
        net.nodes[0].url,
        "--peers-listen",
        f"127.0.0.1:{extra.peer_port}",
        "--clients-listen",
        f"127.0.0.1:{extra.port}",
        "--admin-listen",
        f"127.0.0.1:{extra.admin_port}",
    )
    net.ok("node", "add", extra.folder / "card.toml", "--key", "rogue")
    net.ok("ns", "rotate", net.id, "heir", "--key", "steward")
    net.ok("revoke", net.id, "steward", "--key", "heir", "--grants", "after", admitted - 1)
    if CONTROL:
        net.ok("operator", "remove", "rogue", "--key", "heir")
    roles = next(
        line["roles"] for line in net.ok("ns", "policy", net.id, "--keys") if line["key"] == rogue.public.hex()
    )
    assert not roles, "the grant has fallen"
    time.sleep(2)
    listed = rogue.public.hex() in [line["key"] for line in net.ok("operator", "list")]
    ticket = net.text("ticket", "issue", "app", "--key", "rogue").stdout.decode().strip()
    created = net.run("ns", "create", "x", "--key", "app", "--ticket", ticket)
    # Its node starts only now, and an honest operator drains one of its own.
    net.nodes.append(extra), extra.start()
    net.run("node", "drain", "node3", "--key", "op-node3")
    seated = wait(lambda: "extra" in net.ok("ns", "show", net.id)[0]["members"], 10 if CONTROL else 40, 0.5)
done(
    listed or created[0] == 0 or seated,
    f"the key has no rights in the roster's policy; in `operator list`: {listed}; a creation with its new ticket: "
    f"{said(created)}; its node was given a seat: {seated}",
)
