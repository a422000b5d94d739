"""A node that joined later gets a new disk, after the node that its `join` names has been retired. All other nodes run.

It must get its seat back, or else be replaced after `dead_after` (10 s here). With --control `join` names a node that runs.
"""

from operatorkit import *

with Network(3, before_start=repair(review_every="1s", dead_after="10s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    ns = net.create("orders")
    late = join(net, "late")
    net.ok("node", "init", "--network", net.id, "--join", (n2 if CONTROL else n1).url, cwd=late.folder)
    net.ok("node", "retire", "n1", "--wait", "--key", "op-n1", "--node", n2.url)
    n1.stop()
    join(net, "spare")
    time.sleep(3)

    new_disk(late)
    time.sleep(3)
    is_whole = wait(lambda: time.sleep(1) or net.run("status")[1][0]["degraded"] == 0, 90)
    members = net.ok("ns", "show", ns)[0]["members"]
    print("its log:", *complaints(late)[-2:], sep="\n")
    doctor = net.text("node", "doctor", "--config", "node.toml", cwd=late.folder)
    print(doctor[1])
    held = seats(late)["total"]
finish(
    not is_whole,
    f"the committee is whole again within 90 s: {bool(is_whole)}; its members are {members}; `late` holds {held} seats, and its doctor exits {doctor[0]}",
)
