"""A yes for a node that its own operator cannot reach is forgotten if one fellow member crashes and restarts within the minute.

The second asker's own node still holds the notice, but is never asked for it. With --control nothing crashes."""

from hostkit import *

with Network() as net:
    net.create("orders")
    leader = net.leader("orders")
    first_node, second_node = (node for node in net.nodes if node is not leader)
    rule = f"OUTPUT -p tcp -d {first_node.client_ip} --dport 7400 -j REJECT --reject-with tcp-reset"
    sh(f"iptables -A {rule}")
    began, first = time.monotonic(), net.text("node", "ok-to-stop", first_node.name)
    sh(f"iptables -D {rule}")
    if not CONTROL:
        leader.stop(signal.SIGKILL), leader.start()
    wait(lambda: net.text("status")[0] == 0, 20)
    time.sleep(3)
    second = net.text("node", "ok-to-stop", second_node.name)
    print(first, second, json.loads(get(f"{second_node.url}/v1/seats")[1]).get("others_stopping"), sep="\n")
    told = [node for node, answer in ((first_node, first), (second_node, second)) if answer[0] == 0]
    for node in told:
        node.stop()
    took, code = time.monotonic() - began, net.text("write", "orders", "a bid", "--node", leader.url)[0]
finish(
    code != 0,
    f"{[node.name for node in told]} were told yes and stopped within {took:.0f} s; a write then exits {code}",
)
