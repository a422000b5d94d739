"""100 callers read one namespace of four 1 MB entries through `keelway proxy`, whose link to its node carries 20 MB/s.

Everybody reads promptly and nothing fails, so every read must get its entries.
--control: the same bytes over the same link, as 8,000 entries of 500 bytes.
"""

import collections
import http.client

from fieldkit import *

SIZE, ENTRIES = (500, 8000) if "--control" in sys.argv else (1_000_000, 4)
CALLERS, BYTES_PER_S = 100, 20e6


class Downlink(Relay):
    def pump(self, source, sink, *_):
        try:
            is_down = source.getpeername()[1] in self.targets
            while data := source.recv(1 << 16):
                sink.sendall(data)
                time.sleep(len(data) / BYTES_PER_S if is_down else 0)
        except OSError:
            pass
        self.end(source, sink)


with Network() as net:
    net.create("files")
    net.ok("write", "files", "--lines", stdin=("x" * SIZE + "\n") * ENTRIES)
    link = Downlink(net.nodes[0].client)
    net.ok("profile", "add", "far", "--network", net.id, "--node", link.url, "--key", "me")
    proxy = json.loads(
        net.spawn(
            "proxy", "--json", "--profile", "far", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ).stdout.readline()
    )
    results = []

    def read():
        try:
            status, body = get(f"{proxy['url']}/v1/ns/files/entries", 120, Authorization=f"Bearer {proxy['token']}")
            results.append("whole" if (status, body.count("\n")) == (200, ENTRIES + 1) else f"status {status}")
        except http.client.HTTPException:
            results.append("cut short")

    for _ in range(CALLERS):
        background(read)
    wait(lambda: len(results) == CALLERS, 130)
    metrics = get(f"http://127.0.0.1:{net.nodes[0].admin}/metrics")[1]
    dropped = next(line.split()[1] for line in metrics.splitlines() if line.startswith("keelway_slow_clients_total"))
finish(
    results.count("whole") < CALLERS,
    f"of {CALLERS} reads: {dict(collections.Counter(results))}; the node dropped the proxy as slow {dropped} times",
)
