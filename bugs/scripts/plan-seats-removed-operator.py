"""A recovery must not give private data to a removed operator, when the nodes that answer know of the removal.

The stewards remove n4's operator after the nightly backups. n4 has never held `orders`, and keeps running. The founders then
lose their disks, and only n1 comes back. n5 and n6 have kept their disks, and list n4 as retired, so a whole committee needs
no n4. If a command stops, the steward names n4 lost and tries again. It repeats the removal 8 s later.
With --control the backups are taken after the removal.
"""

from decreekit import *

SECRET = "the reserve price is"


def holds_secret(node: Node) -> bool:
    return subprocess.run(["grep", "-rqaF", SECRET, node.folder / "data"]).returncode == 0


def knows_of_removal(node: Node) -> bool:
    return node.status()["roster_size"] >= net.ok("ns", "show", net.id)[0]["last_seq"]


with Network(3, THREE, STILL) as net:
    founders, removed, witness = list(net.nodes), join(net, "n4"), join(net, "n5")
    spare = join(net, "n6", "op-n1")
    net.create("orders")
    saved = save(net, SECRET, 5)
    files = nightly(net, founders)
    net.ok("operator", "remove", removed.operator, "--key", "steward", "--timeout", "30s")
    wait(lambda: knows_of_removal(witness) and knows_of_removal(spare), 30) or setup_failed(
        "n5 or n6 has not heard of the removal"
    )
    files = nightly(net, founders, "later") if CONTROL else files
    holds_secret(removed) and setup_failed("n4 held the namespace before")
    cut_power(founders)
    power_on(founders[:1], on_new_disks=founders[:1])

    files += nightly(net, [witness, spare], "now")
    for lost in ("n2,n3", "n2,n3,n4"):
        code, made, why = make_plan(net, files, "--lost", lost)
        if not (why := why if code else carry_out(net, "orders")):
            break
    why and finish(True, f"the recovery fails even with n4 named lost: {why}")
    has_leaked = wait(lambda: holds_secret(removed), 8)
    net.text("operator", "remove", removed.operator, "--key", "steward", "--timeout", "30s")
    read_at(net, witness, seconds=20) == saved or finish(True, "the recovery lost saved writes")
    has_leaked = has_leaked or wait(lambda: holds_secret(removed), 5)
    held = len(removed.status()["replicas"])
finish(
    has_leaked,
    f"the removed operator's node holds {held} seats, and {'has' if has_leaked else 'lacks'} the private payloads",
)
