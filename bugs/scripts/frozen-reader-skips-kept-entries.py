"""A reader must not be told that entries are trimmed which later readers get.

The promise: the floor never falls, and every reader sees the same entries (docs/guarantees.md). Until a recovered namespace opens, a
retention drops nothing (docs/clients.md).

The steps: the owner lifts a namespace's `--max-age`, and a recovery loses that behind a bad byte. While it is frozen, a consumer with a
cursor file starts at `earliest`. The owner resumes, which repeats the lifting, and the consumer runs again. It passes if the consumer
has had every entry that a new reader gets. With --control it first runs after the resumption.

The cause: a frozen namespace's leader withholds entries by the seed's age limit, and names a floor that is in no log (`paused` in
crates/member/src/lead/floors.rs). Once the lost lifting is repeated, that floor is gone.
"""

from decreekit import *


def consume(net, ns):
    with (net.home / "consumed").open("a") as out:
        net.spawn("read", ns, "--from", "earliest", "--cursor", net.home / "cursor", stdout=out).wait(60)
    return (net.home / "consumed").read_text()


with Network(3, THREE, STILL) as net:
    ns = net.create("orders", "--max-age", "12s")
    save(net, "order", 5, ns)
    save(net, "BEFORE" + "x" * 200, 1, ns)
    net.ok("ns", "set", ns, "--max-age", "none")
    time.sleep(13)
    cut_power(net.nodes)
    for segment in net.nodes[0].folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"BEFORE")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files = try_backup(net, net.nodes[0], "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    time.sleep(3)
    CONTROL or consume(net, ns)
    net.ok("ns", "resume", ns)
    time.sleep(6)
    consumed = consume(net, ns)
    kept = [entry["data"] for entry in net.ok("read", ns, "--from", "earliest") if entry["kind"] == "data"]
    missed = [order for order in kept if order not in consumed]
finish(bool(missed), f"a new reader gets {len(kept)} orders, of which the consumer has missed {len(missed)}")
