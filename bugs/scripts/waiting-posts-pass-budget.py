"""3,000 HTTP callers each post one write of 1 MB, with `timeout=2m`, while its committee has no majority. The key has no right in the namespace.

The node may answer "busy" or "unknown", hang up, or leave bodies unread. It must keep to its memory for clients, and save a posted write once the committee is back.
--stranger: no node is stopped. The posts wait because the node slows a key that is no writer.
--control: the same callers in the same outage, with writes of 1 kB.
"""

from budgetkit import *

CALLERS, SIZE, STRANGER = 3000, 1000 if CONTROL else 1_000_000, "--stranger" in sys.argv
resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 2 * CALLERS or setup_failed("too few open files are allowed")
with Network() as net:
    ns, (node, *others) = net.create("lot"), net.nodes
    write = Key().write(ns, data(os.urandom(SIZE)), 240)
    head = (
        f"POST /v1/ns/{ns.hex()}/writes?timeout=2m HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(write)}\r\n\r\n"
    )
    request, links, counted = head.encode() + write, [], 0
    stopped = [] if STRANGER else others
    [other.stop() for other in stopped]
    watch, end = Watch(net.nodes, CALLERS), now() + 60

    def call(count):
        for _ in range(count):
            if watch.broken or now() > end:
                break
            links.append(link := socket.create_connection(("127.0.0.1", node.port), 10))
            attempt(lambda: link.sendall(request))
            time.sleep(0.02)

    callers = [background(call, CALLERS // 4) for _ in range(4)]
    while any(caller.is_alive() for caller in callers) and watch.sleep(0.1):
        counted = max(counted, node.metric("client_memory_bytes"))
    watch.sleep(5)
    [link.close() for link in links]
    [other.start() for other in stopped]
    watch.finish(
        f"{len(links)} waiting posts of {SIZE} bytes, which the node counted as {counted / 2**20:.0f} MiB",
        lambda: post(node, ns, net.owner.write(ns, data(bytes(1_000_000)))) == "saved",
    )
