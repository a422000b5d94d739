"""A namespace is pinned to n1, n2 and n3. An operator begins a move to a wrong node behind a thin link, interrupts it, stops that node, and calls
the move off with `ns move` back to the members. That exits 0 while the leader still holds it back. The leader is then restarted, and once the
wrong node runs again the first move goes on. `balance` is off, to rule out the balancer.

With --replaced the first `ns move` is left running instead, and tells the next leader of its move again.
With --control the leader is restarted only 5 s after the move back."""

from operatorkit import *

REPLACED = "--replaced" in sys.argv


def behind_thin_link(node):
    relay = Relay(node.peer, up_bytes_per_s=1_000_000)
    node.net.ok("node", "init", "--peers-advertise", f"127.0.0.1:{relay.port}", cwd=node.folder)
    repair(balance=False)(node)


with Network(before_start=repair(balance=False)) as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "--lines", stdin=("x" * 100_000 + "\n") * 100)
    first, settings = list(net.nodes), configs(net)
    net.before_start = behind_thin_link
    wrong = join(net, "wrong")
    move = lambda names: ("ns", "move", ns, "--to", names, "--config", settings)
    seat = lambda node: next(one for one in node.status()["replicas"] if len(one["committee"]) > 60)
    members = lambda: sorted(net.ok("ns", "show", ns, "--timeout", "30s")[0]["members"])
    net.ok(*move("n1,n2,n3"))
    time.sleep(12)
    leader = net.leader(ns)
    mistake = net.spawn(*move("n1,n2,wrong"))
    wait(lambda: seats(wrong)["total"], 20) or setup_failed("the first move did not begin")
    if not REPLACED:
        mistake.terminate()
        mistake.wait()
    wrong.stop(signal.SIGKILL)
    code, out, _ = net.text(*move("n1,n2,n3"))
    time.sleep(5 if CONTROL else 3 if REPLACED else 0)
    leader.stop(), leader.start(), wrong.start()
    wait(lambda: "wrong" in members(), 40)
    now = members()
    is_kept = now == ["n1", "n2", "n3"] and not any(key_of(wrong) in seat(node)["aim"] for node in first)
finish(code != 0 or not is_kept, f"the move back exits {code} with {out.strip()!r}, and the members are then {now}")
