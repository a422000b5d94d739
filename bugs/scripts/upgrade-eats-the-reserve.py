"""Nodes that have more than their reserve of 512 MiB free must take writes after an upgrade.

Three nodes of 0.4.0 hold 240 MB, and have 560 MiB free. They are upgraded, and get small writes for 25 s.
With --control they have 1,000 MiB free. It needs KEELWAY_0_4_BIN. A build of 0.5.0 passes.
"""

from chorekit import *

NEW, LOTS = os.environ["KEELWAY_BIN"], [f"lot{number}" for number in range(6)]
use_binary(os.environ.get("KEELWAY_0_4_BIN") or setup_failed("set KEELWAY_0_4_BIN"))


class OwnDisks(Network):
    def ok(self, *args, **how):
        if args[:2] == ("node", "init"):
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "disk", how["cwd"]], check=True)
        return super().ok(*args, **how)


def usage(node):
    return shutil.disk_usage(node.folder)


with OwnDisks(3, THREE) as net:
    for lot in LOTS:
        net.create(lot)
    for lot in LOTS * 10:
        save(net, "k" * 20_000, 200, lot)
    time.sleep(7)
    for node in net.nodes:
        size = usage(node).used + ((1000 if CONTROL else 560) << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", node.folder], check=True)
    save(net, "before", 1, LOTS[0])
    upgrade(net, NEW)
    outcomes, free, end = Counter(), [], time.monotonic() + 25
    while time.monotonic() < end:
        code, lines, why = net.run("write", LOTS[0], "a bid")
        outcomes[(lines[0]["reason"] if lines else why) if code else "saved"] += 1
        free.append(usage(net.nodes[0]).free >> 20)
        time.sleep(0.2)
finish("disk_full" in outcomes, f"{dict(outcomes)}. Free space fell to {min(free)} MiB, and ended at {free[-1]}")
