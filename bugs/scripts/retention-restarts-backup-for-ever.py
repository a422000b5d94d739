"""A running node's backup must end, though a namespace with a long past has a retention.

600,000 small writes age out, which leaves 30 MB of IDs, and ten writes a second go on. The backup's volume takes 3 MB a
second: a relay in front of the admin port stands for it. The backup must end within seven times what its size takes,
verify, and hold that namespace. With --control the retention is lifted first.
"""

from chorekit import *

PAST, RATE = 600_000, 3e6


class SlowDown(Relay):
    """Slows what comes back, and counts it."""

    carried = 0

    def pump(self, source, sink, address, rate):
        try:
            while data := source.recv(1 << 16):
                sink.sendall(data)
                self.carried += len(data)
                time.sleep(len(data) / RATE)
        except OSError:
            pass
        self.end(source, sink)


with Network(3, THREE) as net:
    node = net.nodes[0]
    net.create("ticks", "--max-age", "10s")
    filler = net.spawn(
        "write", "ticks", "--lines", "--timeout", "60s", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
    )
    filler.communicate(b"t\n" * PAST)
    filler.returncode and setup_failed("the writes failed")
    writer = net.spawn("write", "ticks", "--lines", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)

    def tick() -> None:
        try:
            while writer.stdin.write(b"tick\n"):
                time.sleep(0.1)
        except OSError:
            pass

    background(tick)
    wait(lambda: net.text("read", "ticks", "--from", PAST, "--to", PAST)[0] != 0, 60) or setup_failed(
        "nothing aged out"
    )
    CONTROL and net.ok("ns", "set", "ticks", "--max-age", "none")
    time.sleep(2)
    relay, began, whole = SlowDown(node.admin), time.monotonic(), PAST * 55
    flags = ("--config", node.config, "--admin-listen", f"127.0.0.1:{relay.port}")
    backup = net.spawn("node", "backup", "n1.kwb", *flags)
    wait(lambda: backup.poll() is not None or relay.carried > 7 * whole, 300)
    code, took = backup.poll(), time.monotonic() - began
    failed, told, _ = net.run("verify", "n1.kwb") if code == 0 else (1, [], "")
    held = 0 if failed else told[0]["namespaces"]
    is_good = held == 2  # The roster and `ticks`.
state = "still runs" if code is None else f"exits {code}, and holds {held} of 2 namespaces"
finish(
    not is_good, f"after {took:.0f} s and {relay.carried / 1e6:.0f} MB, a backup of about {whole / 1e6:.0f} MB {state}"
)
