"""A node that holds over 128 MiB may close only connections that have not moved 128 KiB for 5 s.

A caller posts a write of 100 KB, and reads a page on the same connection, as a reverse proxy or a browser would. It takes
the page at 300 KB/s. Other readers take theirs at the same pace, so the node holds over 128 MiB, and far from 512.
With --cookie there is no post, and the read has 6 KB of cookies. With --control the post has a connection of its own.
A build of 0.5.0 passes.
"""

from budgetkit import *

COOKIE = "--cookie" in sys.argv


def connect():
    link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    return link


def ask_page(link, **headers):
    link.request("GET", f"/v1/ns/{ns.hex()}/entries?from=3&timeout=60s", headers=headers)
    return link.getresponse()


def take(answer, seconds):
    """The bytes that came, and the time at which they ended early, if they did."""
    began, count = now(), 0
    while now() < began + seconds:
        if not (part := attempt(lambda: answer.read(30_000))):
            return count, now() - began
        count += len(part)
        time.sleep(0.1)
    return count, None


with Network() as net:
    ns, node, stream = net.create("feed", "--public"), net.nodes[0], {"Accept": "text/event-stream"}
    for _ in range(20):
        post(node, ns, net.owner.write(ns, data(b"x" * 1_000_000))) == "saved" or setup_failed("a write failed")
    link = connect()
    if not COOKIE:
        link.request("POST", f"/v1/ns/{ns.hex()}/writes", net.owner.write(ns, data(b"y" * 100_000)))
        json.load(link.getresponse())["outcome"] == "saved" or setup_failed("the post failed")
    cookies = {"Cookie": "session=" + "c" * 6000} if COOKIE and not CONTROL else {}
    answer = ask_page(connect() if CONTROL else link, **stream, **cookies)
    for _ in range(100):
        background(lambda: take(ask_page(connect(), **stream), 25))
    held = []
    background(lambda: wait(lambda: held.append(node.metric("client_memory_bytes") / 2**20), 20))
    count, ended = take(answer, 20)
    128 < max(held) < 500 or setup_failed(f"the node held up to {max(held):.0f} MiB")
    fate = f"was cut off after {ended:.1f} s" if ended else "lasted 20 s"
    seen = f"the stream {fate}, in which it moved {count >> 10} KiB. The node held up to {max(held):.0f} MiB"
finish(bool(ended), ("FAULT: " if ended else "ok: ") + seen)
