"""Each node's name for its peers has two addresses, and something else accepts connections at the first, as an old host may.
Once the nodes have restarted, they never reach each other. --control has nothing listen there."""

import socket, threading
from recordkit import *

OLD = "127.0.0.9"


def turn_away(listener):
    while True:
        listener.accept()[0].close()


def scene(net):
    hosts = net.folder / "hosts"
    hosts.write_text("".join(f"127.0.1.{index + 1} n{index}.test\n" for index in range(3)))
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    run = net.run

    def by_name(*args, **more):
        if args[:2] == ("node", "init"):
            port = args[args.index("--peers-listen") + 1].split(":")[1]
            args += ("--peers-advertise", f"{args[3]}.test:{port}")
        return run(*args, **more)

    net.run = by_name
    nodes = net.found()
    net.run("ns", "create", "lot")
    hosts.write_text("".join(f"{OLD} {node.name}.test\n{node.host} {node.name}.test\n" for node in nodes))
    for node in nodes:
        node.stop()
        found = [one[4][0] for one in socket.getaddrinfo(f"{node.name}.test", 1, type=socket.SOCK_STREAM)]
        if found != [OLD, node.host]:
            raise RuntimeError(f"the name has the addresses {found}")
        if not CONTROL:
            threading.Thread(target=turn_away, args=[socket.create_server((OLD, node.port - 1))], daemon=True).start()
    for node in nodes:
        node.start()
    done = net.command("write", "lot", "bid", "--timeout", "20s")
    return (
        done.returncode != 0,
        f"after the restart a write exits {done.returncode}: {(done.stdout + done.stderr).strip()}",
    )


main(scene)
