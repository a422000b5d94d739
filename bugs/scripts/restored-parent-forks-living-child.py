"""The roster's committee is recovered from copies that lack a living child, its members and their addresses. The child must go on as it was.

The founders are copied. n4, n5 and n6 join, `orders` moves to them, and they get new addresses. They keep their disks. The founders are put back and recovered.
`orders` must save writes throughout, with no resume, also after its members have restarted. This is played again with the three listed before the copies.
With --control the copies are made last."""

from restorekit import *

for is_listed_first in False, True:
    with Network(before_start=repair(review_every="2s", balance=False)) as net:
        old, names = list(net.nodes), ("n4", "n5", "n6")
        net.create("orders", "--public")
        saved = save(net, "first", 1)
        new = [join(net, name) for name in names if is_listed_first]
        CONTROL or copy_folders(net, "backup", old)
        new = new or [join(net, name) for name in names]
        time.sleep(2)
        move_namespace(net, "orders", new)
        for node in new:
            node.stop(), node.new_ports(), node.init()
            net.ok("node", "add", node.folder / "card.toml", "--key", node.operator)
            node.start()
            settle(net, "after a new address")
        net.ok("profile", "add", "main", "--node", new[0].url)
        CONTROL and copy_folders(net, "backup", old)
        saved |= save(net, "moved", 3)

        put_back(old, "backup")
        time.sleep(5)
        net.env["KEELWAY_NODE"] = new[0].url
        saved |= save(net, "while the roster is down", 1)
        made = recover(net)
        if [len(one["keeps"]) for one in made["committees"]] != [1]:
            finish(True, f"the plan does not keep the child: {made['committees']}")
        time.sleep(10)
        saved |= save(net, "recovered", 1)
        for node in new:
            node.stop(), node.start()
            time.sleep(2)
        saved |= save(net, "restarted", 1)
        demand(net, saved, "after its members' restarts")
finish(False, "the child went on, and kept every write")
