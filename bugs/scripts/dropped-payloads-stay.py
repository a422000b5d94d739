"""A payload that is trimmed, deleted or past its retention must leave every member's files within a minute.

Three namespaces write marked payloads in turn with a neighbour that keeps its own, so every segment stays in use. Then
all files are searched. With --control nothing is dropped, and the marks must stay. `--mb=N` sets each one's size.
"""

from concurrent.futures import ThreadPoolExecutor

from stresslib import *

CONTROL = "--control" in sys.argv
MB = next((int(flag[5:]) for flag in sys.argv if flag.startswith("--mb=")), 2)
DROPPED, KEPT = ("trimmed", "deleted", "aged"), "kept"
LIMIT_S = 60 + len(DROPPED) * MB / 20


def mark(name: str) -> bytes:
    return f"<payload of {name}>".encode()


def holders(net: Network, names: tuple[str, ...]) -> int:
    patterns = [part for name in names for part in (b"-e", mark(name))]
    return sum(subprocess.run(["grep", "-rqaF", *patterns, node.data]).returncode != 1 for node in net.nodes)


def written_mb(node: Node) -> float:
    return int(Path(f"/proc/{node.process.pid}/io").read_text().split("\nwrite_bytes:")[1].split()[0]) / 1e6


def fill(name: str) -> int:
    lines = (mark(name).ljust(2000, b"x") + b"\n") * (500 * MB)
    return net.ok("write", name, "--lines", "--timeout", "60s", stdin=lines)[-1]["seq"]


with Network() as net:
    for name in (*DROPPED, KEPT):
        net.create(name)
    with ThreadPoolExecutor() as pool:
        list(pool.map(fill, (*DROPPED, *[KEPT] * 4)))
    time.sleep(6)
    if holders(net, DROPPED) != 3:
        print("setup failed: the members do not hold the payloads")
        sys.exit(2)
    before, began = written_mb(net.nodes[0]), now()
    if not CONTROL:
        net.ok("ns", "trim", "trimmed", "--below", 500 * MB + 3)
        net.ok("ns", "delete", "deleted")
        net.ok("ns", "set", "aged", "--max-age", "1s")
    while (left := holders(net, DROPPED)) and now() < began + LIMIT_S:
        time.sleep(1)
    took, cost = now() - began, written_mb(net.nodes[0]) - before
    for node in net.nodes:
        node.stop()
        node.start()
    whole = net.text("read", KEPT, "--timeout", "60s").stdout.count(mark(KEPT)) == 4 * 500 * MB
finish(
    left != (3 if CONTROL else 0) or not whole,
    f"{took:.0f} s after {3 * MB} MB were dropped, {left} members hold some. One wrote {cost:.0f} MB meanwhile. "
    f"The neighbour is {'whole' if whole else 'DAMAGED'} after a restart",
)
