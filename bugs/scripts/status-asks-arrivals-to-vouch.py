"""`status` must not advise a vouch that the nodes refuse.

Two members move with `node depart` and --arrive, and the third loses its disk meanwhile. With --control the two only reboot.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    *moved, third = net.nodes
    net.create("orders")
    cut_power(net.nodes)
    for node in [] if CONTROL else moved:
        net.ok("node", "depart", "--config", node.config)
        shutil.copytree((node.folder / "data").rename(node.folder / "departed"), node.folder / "data")
    for node in moved:
        node.start(*["--arrive"] * (not CONTROL)) or setup_failed(node.log()[-300:])
    power_on([third], on_new_disks=[third])
    time.sleep(3)
    advises = "node vouch" in net.text("status", "--timeout", "3s")[1]
    print("the plan:", plan(net))
    code, _, why = net.text("node", "vouch", "--config", moved[0].config)
finish(advises and code != 0, f"`status` advises a vouch: {advises}. That exits {code}: {why[:200]}")
