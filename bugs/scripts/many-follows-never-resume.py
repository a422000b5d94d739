"""One Python reader follows 60,000 quiet namespaces (a connection may hold 65,536). Its connection is cut once.

From then on its link carries 20 Mbit/s, enough for every follow's grant in about 20 s. It must get the next entries.
--control: 20,000 namespaces.  It needs the Python SDK: see fieldkit.py.
"""

from fieldkit import *

keelway = python_sdk()
COUNT, BYTES_PER_S, WATCH_S = 20_000 if "--control" in sys.argv else 60_000, 2.5e6, 75
is_paced = False


class Downlink(Relay):
    def pump(self, source, sink, *_):
        try:
            is_down = source.getpeername()[1] in self.targets
            while data := source.recv(1 << 16):
                sink.sendall(data)
                time.sleep(len(data) / BYTES_PER_S if is_down and is_paced else 0)
        except OSError:
            pass
        self.end(source, sink)


def init_behind_link(node, init=Node.init):
    node.link = Downlink(node.client)
    init(node, url=node.link.url)


Node.init = init_behind_link
with Network() as net:
    ids = [
        made["ns"]
        for made in net.ok("ns", "create", "-", "--timeout", "60s", stdin="".join(f"lot {n}\n" for n in range(COUNT)))
    ]
    got, errors = {1: 0, 2: 0}, []
    reader = keelway.connect(net.nodes[0].link.url, net.id, key=own_key(net), timeout=60).read(ids, follow=True)

    def take():
        try:
            for entry in reader:
                got[entry.seq] += 1
        except Exception as error:
            errors.append(repr(error))

    background(take)
    if not wait(lambda: got[1] == COUNT, 40):
        print(f"setup failed: {got[1]} follows started; {errors}")
        sys.exit(2)
    is_paced = True
    for node in net.nodes:
        node.link.drop()
    start = time.monotonic()
    for ns in ids[:: COUNT // 10]:
        net.ok("write", ns, "x")
    wait(lambda: got[2] == 10 or errors, WATCH_S)
    took = time.monotonic() - start
    metrics = [line for node in net.nodes for line in get(f"http://127.0.0.1:{node.admin}/metrics")[1].splitlines()]
    dropped = sum(int(line.split()[1]) for line in metrics if line.startswith("keelway_slow_clients_total"))
print(
    f"{'FAULT' if got[2] < 10 else 'ok'}: {COUNT} follows, one cut: {got[2]} of 10 new entries after {took:.0f} s; "
    f"dropped as slow {dropped} times; errors {errors}",
    flush=True,
)
os._exit(int(got[2] < 10))
