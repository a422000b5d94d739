"""A client whose one URL is a name with three nodes' addresses must leave a silent node for the others.

The node at the first address is frozen, so its kernel still accepts connections. With --control it is killed.
"""

from hostkit import *

with Network() as net:
    ns = net.create("bids")
    replace_file(
        net, "/etc/hosts", "127.0.0.1 localhost\n" + "".join(f"{node.client_ip} bus.test\n" for node in net.nodes)
    )
    addresses = [found[4][0] for found in socket.getaddrinfo("bus.test", 7400, type=socket.SOCK_STREAM)]
    if len(addresses) != 3:
        print(f"setup failed: the name has the addresses {addresses}")
        sys.exit(2)
    first = next(node for node in net.nodes if node.client_ip == addresses[0])
    net.ok("profile", "add", "named", "--network", net.id, "--node", "http://bus.test:7400", "--key", "me")
    net.ok("write", "bids", "all well", "--profile", "named")

    first.child.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    net.ok("write", "bids", "the other two still work", "--node", next(n.url for n in net.nodes if n is not first))
    script = node_program(
        net,
        ["http://bus.test:7400"],
        f'console.log((await client.write("{ns}", "ts")).outcome); client.close();',
        stderr=subprocess.DEVNULL,
    )
    began = time.monotonic()
    code, _, said = net.text("write", "bids", "by name", "--profile", "named", "--timeout", "60s")
    took = time.monotonic() - began
    typescript = script.communicate(timeout=60)[0].strip() or "could not connect"
finish(
    code != 0 or typescript != "saved",
    f"with 2 of the name's 3 nodes healthy, `write` exited {code} after {took:.0f} s ({said.splitlines()[-1:]}); TypeScript: {typescript}",
)
