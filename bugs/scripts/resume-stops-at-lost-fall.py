"""`resume` must open a namespace whose lost revocation has `--grants after N`.

A first recovery loses nothing. Later a desk is revoked with `--grants after 5`. A second recovery loses that, and a
third is also given a backup that holds it. With --control the desk is revoked with `--grants fall`.
"""

from closingkit import *

NAMES = ("command", "python")

with Network(*THREE) as net:
    lots, desk, bidder = [net.create(name) for name in NAMES], net.key("desk"), net.key("bidder")
    recover_from(net, take_backup(net, "first", *lots), *lots)
    for name in NAMES:
        net.ok("grant", name, desk, "--role", "inviter")
        net.ok("grant", name, bidder)
        save(net, "bid", 5, name)
    early = take_backup(net, "early", *lots)
    for name in NAMES:
        net.ok("revoke", name, desk, "--grants", *(["fall"] if CONTROL else ["after", "5@1"]))
    late = take_backup(net, "late", *lots)
    recover_from(net, early, *lots)
    recover_from(net, take_backup(net, "resumed", *lots), flags=[late])
    for _ in range(2):
        print(net.text("ns", "resume", "command"))
        body = "try: print(client.resume('python'))\nexcept keelway.NotYet as error: print(error)"
        print(python_program(net, [net.nodes[0].url], body).communicate(timeout=70)[0])
    told = {name: bid(net, lot, "bid", "--key", "bidder") for name, lot in zip(NAMES, lots)}
told = {name: answer["reason"] or answer["outcome"] for name, answer in told.items()}
finish(set(told.values()) != {"saved"}, f"after two calls of `resume`, a writer's bids are {told}")
