"""One operator fills the roster's policy with grants and revocations of one guest. The stewards remove it.
Can the network still admit an operator, add a node and change its stewards? The control sends a few short lists."""

from rightskit import *

with Network() as net:
    roster, guest, link = bytes.fromhex(net.id), Key().public, Socket(net.nodes[0].port)
    rogue = net.new_key("rogue")
    net.ok("operator", "admit", "rogue", "--key", "steward")
    start, saved = now(), 0
    for change in grant, revoke:
        for keys in (4, 1) if CONTROL else (16384, 1024, 64, 4, 1):
            for _ in range(140):
                if link.submit(rogue.write(roster, change([guest] * keys)))[0] != "saved":
                    break
                saved += 1
    took = now() - start
    net.ok("operator", "remove", "rogue", "--key", "steward")
    for node in net.nodes:
        node.stop(signal.SIGTERM), node.start(), node.wait_ready()
    net.new_key("newcomer"), net.new_key("heir")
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
        "op-node1",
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
    results = {
        "operator admit": net.run("operator", "admit", "newcomer", "--key", "steward"),
        "node add": net.run("node", "add", extra.folder / "card.toml", "--key", "op-node1"),
        "stewards' ns rotate": net.run("ns", "rotate", net.id, "heir", "--key", "steward"),
    }
done(
    any(code for code, _, _ in results.values()),
    f"an operator saved {saved} changes in {took:.1f} s; after its removal and a restart of every node: "
    + "; ".join(f"{what}: {said(result)}" for what, result in results.items()),
)
