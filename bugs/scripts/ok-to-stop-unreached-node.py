"""Two operators are both told yes if the first cannot reach its own node's client port.

That is usual on a host behind NAT, which cannot call its own public address. A firewall rule stands for it while the first one asks.
With --control there is no rule.
"""

from hostkit import *

with Network() as net:
    net.create("orders")
    leader = net.leader("orders")
    first_node, second_node = (node for node in net.nodes if node is not leader)
    rule = f"OUTPUT -p tcp -d {first_node.client_ip} --dport 7400 -j REJECT --reject-with tcp-reset"
    CONTROL or sh(f"iptables -A {rule}")
    first = net.text("node", "ok-to-stop", first_node.name)
    CONTROL or sh(f"iptables -D {rule}")
    second = net.text("node", "ok-to-stop", second_node.name)
    print(first, second, sep="\n")
    told = [node for node, answer in ((first_node, first), (second_node, second)) if answer[0] == 0]
    for node in told:
        node.stop()
    code = net.text("write", "orders", "a bid", "--node", leader.url)[0]
finish(code != 0, f"{[node.name for node in told]} were told yes and stopped; a write then exits {code}")
