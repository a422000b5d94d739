"""Callers with no key GET a range of a public namespace over plain HTTP, and do not read the answer.

docs/limits.md: replies that clients have not read take at most 512 MiB a node, and those clients are disconnected.
250 connections from one address (the limit is 256, and 16,000 in all). Payloads are plain text.
--events: event streams in place of ranges.  --zeros: 64 connections, and payloads padded with zero bytes.
--control: the same calls, with the answers read and the connections kept open.
"""

from stresslib import *

CONTROL, EVENTS, ZEROS, PROMISED_MIB = "--control" in sys.argv, "--events" in sys.argv, "--zeros" in sys.argv, 512
COUNT = 64 if ZEROS else 250
try:
    with Network() as net:
        ns = net.create("feed", "--public")
        net.ok(
            "write", "feed", "--lines", "--timeout", "30s", stdin=((b"\0" if ZEROS else b"x") * 1_000_000 + b"\n") * 20
        )
        node = net.nodes[0]
        time.sleep(3)
        before, links = node.mib(), []
        request = f"GET /v1/ns/{ns.hex()}/entries?from=3 HTTP/1.1\r\nHost: x\r\n{'Accept: text/event-stream' if EVENTS else 'Accept: */*'}\r\n\r\n"
        for _ in range(COUNT):
            links.append(link := socket.socket())
            if not CONTROL:
                link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            link.connect(("127.0.0.1", node.port))
            link.sendall(request.encode())
            link.settimeout(10)
            if not link.recv(12).endswith(b"200"):
                raise RuntimeError("a call was not answered with 200")
            link.settimeout(0.1)
            try:
                while CONTROL and link.recv(1 << 20):
                    pass
            except TimeoutError:
                pass
        time.sleep(5 if CONTROL else 45)
        held, dropped = node.mib() - before, node.metric("slow_clients_total")
except (RuntimeError, OSError) as error:
    print(f"setup failed: {error}")
    sys.exit(2)
stands = held > 1.5 * PROMISED_MIB
finish(
    stands,
    f"{'FAULT' if stands else 'ok'}: {COUNT} keyless HTTP callers, {'5' if CONTROL else '45'} s after the last call: the node holds {held} MiB more "
    f"(promised at most {PROMISED_MIB}); {dropped:.0f} dropped as slow",
)
