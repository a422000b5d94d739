"""The members that `ns move` chose must stay chosen if one of them has its disk, also after `plan again`.

`orders` is moved to n1, n4 and n5. The last two lose their disks, and once more while they load the seed. The stewards plan
again, as `apply` says. n6 was never chosen. With --control the two only reboot that second time.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    *emptied, stranger = [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", [net.nodes[0], *emptied])
    settle(net, "after the move")
    save(net, "private" + "s" * 20_000, 1500)
    time.sleep(2)
    cut_power(emptied)
    power_on(emptied, on_new_disks=emptied)
    files = nightly(net, net.nodes, "first")
    make_plan(net, files)[0] and setup_failed("the first plan failed")
    net.ok("sign", "plan", "--key", "steward")
    apply_until_loading(net, emptied[0]).kill()
    cut_power(emptied)
    power_on(emptied, on_new_disks=[] if CONTROL else emptied)
    if why := carry_out(net, "orders"):
        print(why)
        must_recover(net, files + nightly(net, net.nodes, "second"), resume=["orders"])
    members = sorted(net.ok("ns", "show", "orders")[0]["members"])
    has_data = b"privatesss" in nightly(net, [stranger], "later")[0].read_bytes()
finish(has_data, f"the members are {members}, and n6 {'holds' if has_data else 'lacks'} the private payloads")
