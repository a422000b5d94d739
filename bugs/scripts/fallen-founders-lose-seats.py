"""The stewards replace their leaked key and revoke it with `--grants fall`. They admit the operators again, who add their cards again.
Then one node gets a new disk. Default settings. With --control the old key's grants stand.
"""

from operatorkit import *

with Network(4) as net:
    n3 = net.nodes[2]
    net.key("steward2")
    net.ok("ns", "rotate", net.id, "steward2", "--key", "steward")
    net.ok("revoke", net.id, "steward", *([] if CONTROL else ["--grants", "fall"]), "--key", "steward2")
    for node in net.nodes:
        net.ok("operator", "admit", f"op-{node.name}", "--key", "steward2")
        net.ok("node", "add", node.folder / "card.toml", "--key", f"op-{node.name}")
    new_disk(n3)
    whole = wait(lambda: net.run("status")[1][0]["degraded"] == 0, 60)
    print(net.text("status", "--nodes")[1], complaints(n3)[-2:], sep="")
    doctor = net.text("node", "doctor", "--config", n3.config)[0]
    finish(
        not whole,
        f"after --new-disk n3 holds {seats(n3)['total']} seats, {net.run('status')[1][0]['degraded']} committees lack a member, and doctor exits {doctor}",
    )
