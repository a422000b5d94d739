"""Eight connections with no key each send ONE socket message of 8 MB: an unsigned creation whose first policy lists 8 million one-byte changes.

The node may decline them or hang up. It must keep to its memory for clients, and still create an ordinary namespace.
--control: the messages are as long and as unsigned, but hold data.
"""

from budgetkit import *

CONNECTIONS, SIZE = 8, 8_000_000
with Network() as net:
    ns, node = net.create("other"), net.nodes[0]
    first_policy = b"\0" + bytes(32) + u32(1) + b"x" + b"\1" + key_list([Key().public]) + u32(SIZE) + b"\7" * SIZE
    action = data(bytes(SIZE)) if CONTROL else b"\1" + first_policy
    write = os.urandom(32) + b"\0" + u64(int(time.time() * 1000) + 60_000) + bytes(10) + action + b"\0\0" + bytes(96)
    links, watch = [Drained(node.port) for _ in range(CONNECTIONS)], Watch(net.nodes)
    senders = [background(link.offer, write_request(1, write)) for link in links]
    watch.until(lambda: all(link.bytes or not link.reader.is_alive() for link in links), 60)
    watch.sleep(1)
    watch.finish(
        f"{CONNECTIONS} unsigned messages of 8 MB",
        lambda: (
            net.run("ns", "create", "new", "--public")[0] == 0
            and Socket(node.port).submit(net.owner.write(ns, data(bytes(1 << 20))))[0] == "saved"
            and Socket(node.port).submit(net.owner.write(ns, grant(fresh_keys(16384))))[0] == "saved"
        ),
    )
