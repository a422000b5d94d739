"""A key that has rested must have its whole amount, also after its namespace has moved away and back.

Under a limit of 600 a minute, the key writes at most 9 a second for 40 s. The namespace moves to three other nodes,
and back. After 3 s of rest the key sends 580 writes at once. With --control the namespace only moves away.
"""

from restorekit import *

with Network(6) as net:
    first, others = net.nodes[:3], net.nodes[3:]
    net.create("orders", "--per-key", "600/min", "--members", "3")
    move_namespace(net, "orders", first)
    for _ in range(40):
        save(net, "steady", 9)
        time.sleep(1)
    rested = time.monotonic()
    move_namespace(net, "orders", others)
    time.sleep(5)
    CONTROL or move_namespace(net, "orders", first)
    time.sleep(3)
    rest = time.monotonic() - rested
    rest < 30 or setup_failed(f"the moves took {rest:.0f} s")
    results = net.run("write", "orders", "--lines", stdin="burst\n" * 580)[1]
saved = sum(one["outcome"] == "saved" for one in results)
why = next((f", and the next is {one['reason']}" for one in results if one["outcome"] != "saved"), "")
finish(saved < 580, f"after {rest:.0f} s of rest, {saved} of 580 writes are saved under 600/min{why}")
