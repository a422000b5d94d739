"""Readers with no key must not take a node past its stated memory, and an honest reader and writer must go on.

600 readers read a namespace of 20 MB from its start, each at a steady 100 kB a second. No node may grow by more than half
as much again as its budget of 512 MiB. With --control there are 10.

--via=events (the default), json, socket or proxy says how they read. With live-events and live-socket they follow
while the entries are written, and with partial they send most of a long message.
--large makes the entries 1 MB, and --zeros fills them with bytes that JSON turns into six.
--gateway reads through a node that is no member. --readers=N and --rate=BYTES set the crowd.
"""

import resource
from concurrent.futures import ThreadPoolExecutor

from stresslib import *


def flag(name: str, default: str) -> str:
    return next((one.partition("=")[2] for one in sys.argv if one.startswith(f"--{name}=")), default)


VIA, RATE = flag("via", "events"), int(flag("rate", "100000"))
READERS = int(flag("readers", "10" if "--control" in sys.argv else "600"))
SIZE = 1_000_000 if "--large" in sys.argv else 1000
LINES = ((b"\0" if "--zeros" in sys.argv else b"x") * SIZE + b"\n") * (20_000_000 // SIZE)
TICK_S, SECONDS, MOST_MIB, TOKEN = 0.25, 15, 768, "t" * 16
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1024


def connect(port: int, ns: bytes) -> socket.socket:
    if VIA in ("socket", "live-socket", "partial"):
        link = Socket(port, receive_buffer=64 << 10)
        if VIA == "partial":
            link.s.sendall(b"\x82\xff" + struct.pack(">Q", 8_000_000) + bytes(4_000_000))
        elif VIA == "live-socket":
            link.send(query(0, ns, b"\1"))
        else:
            link.send(b"".join(query(tag, ns, read_from(3)) for tag in range(20)))
        return link.s
    headers = {"json": "", "proxy": f"Authorization: Bearer {TOKEN}\r\n"}.get(VIA, "Accept: text/event-stream\r\n")
    path = f"/v1/ns/{ns.hex()}/entries?from=3{'&limit=10000' if VIA == 'json' else ''}"
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    link.connect(("127.0.0.1", port))
    link.sendall(f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n{headers}\r\n".encode() * (5 if VIA == "json" else 1))
    return link


def honest(net: Network, url: str, ns: bytes) -> tuple[bool, float, float]:
    """Writes once and reads the whole namespace through the crowded node. Returns whether both worked, and their times."""
    time.sleep(3)
    through, began = ["--node", url, "--network", net.id, "--key", "owner", "--timeout", "60s"], now()
    is_saved = net.text("write", "other", "hello", *through).returncode == 0
    saved = now()
    is_read = len(net.text("read", ns.hex(), *through).stdout) >= len(LINES)
    return is_saved and is_read, saved - began, now() - saved


with Network() as net, ThreadPoolExecutor() as pool:
    ns, _ = net.create("bids", "--public"), net.create("other")
    node = net.add_node() if "--gateway" in sys.argv else net.roles(ns)[0]
    pids, port, proxy = [one.process.pid for one in net.nodes], node.port, None
    if VIA == "proxy":
        port = net.base + 100
        command = [BIN, "proxy", "--port", str(port), "--token", TOKEN]
        proxy = subprocess.Popen(command, env=net.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        proxy.stdout.readline()
        pids.append(proxy.pid)
    fill = lambda: net.ok("write", "bids", "--lines", "--timeout", "60s", stdin=LINES)
    VIA.startswith("live") or fill()
    before, readers = [mib(pid) for pid in pids], []
    for _ in range(READERS):
        readers.append(connect(port, ns))
        readers[-1].setblocking(False)
    others = pool.submit(lambda: (VIA.startswith("live") and fill(), honest(net, node.url, ns))[1])
    began, read, peaks, tick = now(), 0, [0] * len(pids), 0
    while now() < began + SECONDS or not others.done():
        for reader in readers:
            try:
                read += len(reader.recv(int(RATE * TICK_S)))
            except OSError:
                pass
        peaks = [max(peak, mib(pid) - old) for peak, pid, old in zip(peaks, pids, before)]
        tick += 1
        time.sleep(max(0, began + tick * TICK_S - now()))
    goes_on, write_s, read_s = others.result()
    dropped = node.metric("slow_clients_total")
    proxy and proxy.kill()
if not read and RATE and VIA != "partial":
    print("setup failed: no reader got an answer")
    sys.exit(2)
finish(
    max(peaks[: len(net.nodes)]) > MOST_MIB or not goes_on,
    f"{READERS} readers took {read >> 20} MiB, the nodes and any proxy grew by {peaks} MiB, and {dropped:.0f} clients were dropped. "
    f"An honest write took {write_s:.1f} s and a read {read_s:.1f} s{'' if goes_on else ', and one FAILED'}",
)
