"""Every node gets a new address, as docs/operators.md says. One node holds no seat and only serves clients. Default settings.

It is started 5 s before the others. With --control it is started after them.
"""

from operatorkit import *

with Network() as net:
    members = list(net.nodes)
    gateway = join(net, "gateway", drained=True)
    net.create("orders")
    net.ok("write", "orders", "one", "--node", gateway.url)
    for node in net.nodes:
        node.stop()
        node.new_ports()
    for node in net.nodes:
        node.init("--network", net.id, "--join", ",".join(member.url for member in members))
    first, then = (members, [gateway]) if CONTROL else ([gateway], members)
    for node in first:
        node.start()
    time.sleep(5)
    for node in then:
        node.start()
    time.sleep(8)
    for node in net.nodes:
        net.ok(
            "node",
            "add",
            node.folder / "card.toml",
            "--key",
            f"op-{node.name}",
            "--node",
            members[0].url,
            "--timeout",
            "30s",
        )
    net.ok("write", "orders", "two", "--node", members[0].url)

    # The HTTP API answers through this node alone, where a client would turn to another.
    serves = wait(
        lambda: get(f"{gateway.url}/v1/ns/{net.id}/entries", 15)[0] == 200, int(os.environ.get("PATIENCE_S", 90))
    )
    answer = get(f"{gateway.url}/v1/ns/{net.id}/entries", 15)
    ready = get(f"{gateway.url}/readyz")[0]
    status = net.text("status", "--node", members[0].url)
    doctor = net.text("node", "doctor", "--config", "node.toml", cwd=gateway.folder)[0]
    print(answer[1][:150], status[1], sep="\n")
finish(
    not serves,
    f"after all `node add`s, a read through the gateway gets {answer[0]}; its /readyz is {ready}, status exits {status[0]} and its doctor {doctor}",
)
