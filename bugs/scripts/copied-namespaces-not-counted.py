"""An app with a ticket for three namespaces trims them. Each node's disk is then replaced in turn, as by any repair.

With --control nothing is trimmed.
"""

from operatorkit import *

with Network(found=()) as net:
    ticket = net.text("ticket", "issue", net.me, "--key", "op-n1", "--max-namespaces", "3")[1]
    net.ok("ticket", "use", ticket.strip())
    for name in "abc":
        net.create(name)
        net.ok("write", name, "data")
        CONTROL or net.ok("ns", "trim", name, "--below", "3")
    net.text("ns", "create", "d")[0] == 5 or setup_failed("the ticket does not hold")
    time.sleep(6)
    for node in net.nodes:
        new_disk(node)
        other = next(one for one in net.nodes if one is not node)
        wait(lambda: net.text("node", "ok-to-stop", other.name)[0] == 0, 40) or setup_failed("no repair")
    apps = [app for node in net.nodes for app in net.ok("node", "apps", "--config", node.config)]
    counts = [app["namespaces"] for app in apps if app["app"] == net.me]
    made = [name for name in "def" if net.text("ns", "create", name)[0] == 0]
finish(made, f"the nodes count {counts} of the app's 3 namespaces, and it creates {len(made)} more")
