"""A node that is started while the nightly job backs up its stopped folder must come up under the shipped unit.

The script restarts it by the RestartSec, StartLimitBurst and StartLimitIntervalSec of deploy/keelway.service.
The backup takes over a minute, and the node must then serve. The backup may give way, but if it exits 0 it must be whole.
With --control the node is started after the backup.
"""

from nightkit import *

UNIT = (Path(fieldnet.__file__).resolve().parents[2] / "deploy/keelway.service").read_text()


def setting(name: str, default: str) -> float:
    text = dict(line.split("=", 1) for line in UNIT.splitlines() if "=" in line).get(name, default).strip()
    unit, factor = next(one for one in (("ms", 0.001), ("min", 60), ("s", 1), ("", 1)) if text.endswith(one[0]))
    return float(text.removesuffix(unit)) * factor


def supervise(node: Node, backup: subprocess.Popen) -> int:
    """Starts the node until it stays up or the unit gives up, and counts the starts."""
    burst, interval = setting("StartLimitBurst", "5"), setting("StartLimitIntervalSec", "10")
    starts, recent, deadline = 0, [], time.monotonic() + 240
    while (now := time.monotonic()) < deadline:
        recent = [*recent, now] if recent and now - recent[0] < interval else [now]
        if 0 < burst < len(recent):
            break
        starts, is_last = starts + 1, backup.poll() is not None
        node.start()
        wait(
            lambda: not node.alive() or get(f"{node.url}/livez", 1)[0] == 200 and backup.poll() is not None,
            deadline - now,
        )
        if node.alive() or is_last:
            break
        time.sleep(setting("RestartSec", "100ms"))
    return starts


with Network(3) as net:
    node, file = net.nodes[0], net.home / "n1.kwb"
    net.create("orders")
    saved = save(net, "bid" * 7000, 1000)
    whole_backup(net, node, saved)
    node.stop()
    backup, began = on_slow_volume(net, *job(node, file), delay_ms=500 if CONTROL else 3000), time.monotonic()
    wait(lambda: backup.poll() is not None or written_by(backup) > 500_000, 60)
    CONTROL and ends(backup, 120)
    backup.poll() and finish(True, f"the stopped node gives no backup: {backup.stderr.read()}")
    CONTROL or backup.poll() is None or setup_failed("the backup ended at once")
    starts = supervise(node, backup)
    ends(backup, 150) or finish(True, "the backup does not end")
    took = time.monotonic() - began
    backup.returncode or gives_back(net, file, saved) or finish(True, "the backup exits 0 and is not whole")
    is_up = node.alive() and read_at(net, node, seconds=30) == saved
    said = node.log().strip().split("\n")[-1][:150]
finish(
    not is_up,
    f"the backup took {took:.0f} s, and after {starts} starts the node "
    + ("serves" if is_up else f"stays down: {said}"),
)
