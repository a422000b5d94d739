"""After a recovery, an operator's `ns show` must name the new committee, and `ns move` must move it.

Two disks of a namespace's own committee are lost. The stewards recover it, and the owner resumes. An operator, who has
another KEELWAY_HOME, then shows and moves it. With --control no disk is lost.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    site = [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", site)
    save(net, "saved", 5)
    operator = {"KEELWAY_HOME": str(shutil.copytree(net.home / "home", net.home / "operator"))}
    if not CONTROL:
        time.sleep(1)
        cut_power(site[1:])
        power_on(site[1:], on_new_disks=site[1:])
        recover(net, "orders")
    (shown,) = net.ok("ns", "show", "orders", env=operator)
    code, _, why = net.text("ns", "move", "orders", "--to", "n1,n4,n5", "--config", configs(net), env=operator)
finish(
    code != 0 or not shown["own_committee"],
    f"`ns show` names committee {shown['committee']} in era {shown.get('era', 0)}, and `ns move` exits {code}: {why}",
)
