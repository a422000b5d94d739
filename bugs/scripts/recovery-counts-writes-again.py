"""A recovery must not count a key's writes against its rate a second time.

The limit is 10 a day, and the key saves 5. Two of three disks are lost, and the namespace is recovered from the
third. When that node leads, the key sends its other 5. With --control a node with a new disk leads.
"""

from restorekit import *

with Network(3) as net:
    survivor, *lost = net.nodes
    net.create("orders", "--per-key", "10/day")
    save(net, "before", 5)
    time.sleep(2)
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    recover(net, "orders")
    settle(net, "after the recovery")
    lead(net, lost[0] if CONTROL else survivor)
    results = net.run("write", "orders", "--lines", stdin="after\n" * 5)[1]
saved = sum(one["outcome"] == "saved" for one in results)
finish(saved < 5, f"with 5 writes in the log under 10/day, {saved} more are saved: {results[0].get('reason')}")
