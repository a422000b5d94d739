"""A write that is saved once must count once against its key's rate.

The limit is 2 a day. The followers hang and are restarted while the leader holds the key's first write, and the leader
is paused. The write is repeated under its ID, and saved once. When the first node leads again, the key sends its
second write. With --control the first write is sent only after the faults.
"""

import http.client

from restorekit import *

with Network(3) as net:
    old, *others = net.nodes
    net.create("orders", "--per-key", "2/day")
    lead(net, old)
    net.ok("read", "orders")
    writer = subprocess.Popen(
        [BIN, "proxy", "--node", old.url, "--port", "18999", "--token", "t" * 32, "--timeout", "1s"],
        env=net.env,
        stdout=subprocess.PIPE,
    )
    net.children.append(writer)
    writer.stdout.readline()

    def call(path: str, body: bytes | None = None) -> None:
        connection = http.client.HTTPConnection("127.0.0.1", 18999)
        connection.request("POST" if body else "GET", path, body, {"Authorization": "Bearer " + "t" * 32})
        print(connection.getresponse().read()[:150].decode())

    call("/v1/ns/orders/page")
    for node in others:
        node.child.send_signal(signal.SIGSTOP)
    CONTROL or call("/v1/ns/orders/entries?id=first", b"first")
    old.child.send_signal(signal.SIGSTOP)
    for node in others:
        node.stop(signal.SIGKILL)
        node.start()
    net.ok("write", "orders", "first", "--id", "first", "--node", others[0].url, "--timeout", "40s")
    old.child.send_signal(signal.SIGCONT)
    settle(net, "after the faults")
    time.sleep(2)
    lead(net, old)
    count = sum(entry["kind"] == "data" for entry in net.ok("read", "orders"))
    result = net.run("write", "orders", "second")[1][0]
finish(
    result["outcome"] != "saved",
    f"with {count} write in the log under 2/day, the next is {result['outcome']}, with retry_ms {result.get('retry_ms')}",
)
