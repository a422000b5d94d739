"""A node that is given only an IPv6 address to advertise must listen there, or `node init` must say what is missing.

It runs the founding commands of docs/operators.md with `--peers-advertise [ADDRESS]:7401`, and the default listeners.
With --control the address is of IPv4.
"""

from hostkit import *

ADDRESS = "10.9.0.1" if CONTROL else "fd00:9::1"
sh(f"ip addr add {ADDRESS} dev lo" + ("" if CONTROL else " nodad"))


def answers(port):
    try:
        socket.create_connection((ADDRESS, port), 2).close()
        return True
    except OSError:
        return False


net = Network()
try:
    net.key("acme")
    code, _, said = net.text(
        "node",
        "init",
        "--name",
        "a",
        "--site",
        "a",
        "--operator",
        "acme",
        "--notes",
        net.notes,
        "--peers-advertise",
        f"{ADDRESS}:7401" if CONTROL else f"[{ADDRESS}]:7401",
    )
    if code:
        finish("listen" not in said, f"`node init` exits {code}: {said}")
    net.ok("network", "found", "card.toml", "--stewards", "acme")
    net.spawn("node", "run", stderr=subprocess.DEVNULL)
    if not wait(lambda: get("http://127.0.0.1:7402/livez", 1)[0] == 200, 20):
        print("setup failed: the node does not start")
        sys.exit(2)
    closed = [port for port in (7400, 7401) if not answers(port)]
    advice = [line for line in net.text("node", "doctor", "--timeout", "2s")[1].split("\n") if " running " in line]
finally:
    net.__exit__()
finish(
    bool(closed),
    f"`node init` exits 0, and at {ADDRESS} the closed ports are {closed}; doctor: {' '.join(advice[0].split())[:70]}",
)
