"""A recovery needs only the stewards' keys and a backup.

Every machine is lost with its keys and files, and so is all that the steward's home had cached. Three new nodes take
over. With --control the first node keeps its key.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.create("orders")
    saved = save(net, "old", 5)
    files = nightly(net, net.nodes[:1])
    cut_power(net.nodes)
    shutil.rmtree(net.home / "home/networks")
    net.nodes = net.nodes[:CONTROL]
    power_on(net.nodes, on_new_disks=net.nodes)

    code, _, why = make_plan(net, files, "--lost-silent")
    if code:
        print(why)
        network_file = net.home / "home/networks" / net.id
        network_file.exists() or finish(True, f"`recover plan` exits {code}, with no way on: {why}")
        net.nodes.append(heir := Node(net, "n4"))
        operator = net.key("op-n4")
        heir.init("--network-file", network_file)
        STILL(heir)
        heir.start() or finish(True, f"a new node does not start: {heir.log()[-300:]}")
        code, _, why = make_plan(net, files, "--lost-silent", "--seat", heir.url)
        code and finish(True, f"`recover plan` exits {code}: {why}")
        (why := carry_out(net)) and finish(True, why)
        net.ok("profile", "add", "main", "--node", heir.url)
        net.ok("operator", "admit", operator, "--key", "steward")
        net.ok("node", "add", heir.folder / "card.toml", "--key", "op-n4")
    else:
        (why := carry_out(net)) and finish(True, why)
    net.ok("ns", "resume", "orders")
    for name in ("n5", "n6"):
        join(net, name)
    saved |= save(net, "new", 5)
    has_grown = wait(lambda: len(net.ok("ns", "show", "orders")[0]["members"]) == 3, 90)
    demand(net, saved, "after the recovery")
finish(not has_grown, f"the namespace {'has' if has_grown else 'lacks'} three members again")
