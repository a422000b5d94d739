"""A namespace is pinned to n1, n2 and n3. One member has just been cut off from its peers, and a move to a wrong node begins.
The operator interrupts that move, and runs `ns move` back to the members with a follower's settings. It exits 0 without having told the
leader, and the first move goes on. `balance` is off, to rule out the balancer.

With --control the move back has the leader's settings."""

from operatorkit import *


def own_address(node):
    repair(balance=False)(node)
    node.address = f"127.0.0.{10 + node.net.nodes.index(node) if node in node.net.nodes else 9}"
    node.config.write_text(node.config.read_text().replace("[peers]\n", f'[peers]\ndial_from = "{node.address}"\n'))


with Network(before_start=own_address) as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "one")
    first, wrong = list(net.nodes), join(net, "wrong")
    move = lambda names, settings: ("ns", "move", ns, "--to", names, "--config", settings)
    seat = lambda node: next(one for one in node.status()["replicas"] if len(one["committee"]) > 60)
    members = lambda: sorted(net.ok("ns", "show", ns, "--timeout", "30s")[0]["members"])
    net.ok(*move("n1,n2,n3", configs(net)))
    time.sleep(12)
    leader = net.leader(ns)
    follower, third = [node for node in first if node is not leader]
    via = ("--node", leader.url)
    third.stop(signal.SIGKILL)
    for packets in f"--dport {third.peer}", f"-s {third.address}":
        subprocess.run(f"iptables -A INPUT -p tcp {packets} -j DROP".split(), check=True)
    third.start()
    mistake = net.spawn(*move(f"{leader.name},{follower.name},wrong", leader.config), *via)
    wait(lambda: key_of(wrong) in seat(leader)["aim"], 20) or setup_failed("the first move was not taken")
    mistake.terminate()
    code, out, err = net.text(*move("n1,n2,n3", (leader if CONTROL else follower).config), *via)
    subprocess.run(["iptables", "-F", "INPUT"], check=True)
    wait(lambda: "wrong" in members(), 20)
    now = members()
finish(
    code == 0 and "wrong" in now,
    f"the move back exits {code} with {(out or err).strip()!r}, and the members are then {now}",
)
