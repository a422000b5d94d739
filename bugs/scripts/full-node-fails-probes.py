"""A node that has all the clients that it takes must still answer /livez, and must tell other callers why it turns them away.

The node takes 40 connections, and 40 event streams hold them. Another host then calls. With --control 20 do.
"""

import ssl

from hostkit import *

HERE, THERE = "10.9.0.1", "10.9.0.2"
sh(f"ip addr add {HERE}/32 dev lo && ip addr add {THERE}/32 dev lo")


def call(port, path, tls):
    """The status, or the error."""
    try:
        link = socket.create_connection((HERE, port), 5, source_address=(THERE, 0))
        link = ssl._create_unverified_context().wrap_socket(link) if tls else link
        link.sendall(f"GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n".encode())
        return link.recv(100)[9:12].decode() or "no answer"
    except OSError as error:
        return type(error).__name__


with Network() as net:
    ns, node, port = net.create("bids", "--public"), net.nodes[0], free_port()
    node.stop()
    node.config.write_text(node.config.read_text().replace("max_connections = 16000", "max_connections = 40"))
    node.url = f"http://127.0.0.1:{port}"
    node.start("--clients-listen", f"0.0.0.0:{port}")
    if not wait(lambda: get(f"{node.url}/readyz")[0] == 200, 20) or call(port, "/livez", False) != "200":
        print("setup failed: the node is not ready")
        sys.exit(2)
    time.sleep(1)
    held = [socket.create_connection(("127.0.0.1", port)) for _ in range(20 if CONTROL else 40)]
    for link in held:
        link.sendall(f"GET /v1/ns/{ns}/entries HTTP/1.1\r\nHost: node\r\nAccept: text/event-stream\r\n\r\n".encode())
        link.recv(100)
    live, local, caller = call(port, "/livez", False), get(f"{node.url}/livez")[0], call(port, "/v1/network", True)
    admin = get(f"http://127.0.0.1:{node.admin}/livez")[0]
finish(
    live != "200" or caller not in ("200", "429"),
    f"/livez gives another host {live}, loopback {local} and the admin port {admin}; a caller over TLS gets {caller}",
)
