"""The client port must read `Accept` as RFC 9110 says, and a WebSocket request as RFC 6455 says.

With --control each request is in its plainest form.
"""

from hostkit import *


def head(node, path, headers):
    link = socket.create_connection((node.client_ip, node.client), 10)
    link.sendall(f"GET {path} HTTP/1.1\r\nHost: node\r\n{headers}\r\n".encode())
    return link.recv(4096).decode(errors="replace").lower()


with Network(size=1) as net:
    node, entries = net.nodes[0], f"/v1/ns/{net.create('bids', '--public')}/entries"
    is_stream = lambda accept: "content-type: text/event-stream" in head(node, entries, f"Accept: {accept}\r\n")
    upgrades = lambda to, version: (
        " 101 "
        in head(
            node,
            "/v1/socket",
            f"Connection: Upgrade\r\nUpgrade: {to}\r\n"
            f"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: {version}\r\n",
        )
    )
    faults = {
        "a refused type is sent": is_stream(
            "application/json" if CONTROL else "application/json, text/event-stream;q=0"
        ),
        "a type in capitals is missed": not is_stream("text/event-stream" if CONTROL else "Text/Event-Stream"),
        "WebSocket version 99 is accepted": not upgrades("websocket", 13) if CONTROL else upgrades("websocket", 99),
        "`Upgrade: other` is accepted": not upgrades("WebSocket", 13) if CONTROL else upgrades("other", 13),
    }
wrong = [what for what, stands in faults.items() if stands]
finish(bool(wrong), "; ".join(wrong) or "all four are answered rightly")
