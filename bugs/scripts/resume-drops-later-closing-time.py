"""A later closing time that a backup shows must not be lost without a decision.

The promise: `resume` repeats a lost setting, and for "a closing time that has passed" it leaves the namespace shut until the
owners decide (docs/clients.md).

The steps: a lot is to close in 4 s, and its owner moves that to an hour. Two disks are lost, and the third has a bad byte in a bid
before the change, which the backup still holds. The stewards recover after the first time has passed, and the owner runs `ns resume`.
It passes if the lot then takes bids, or if `resume` fails and names the lost change. With --control the bad byte is after the change.

The cause: `steps` and `closes` in crates/log/src/resumption.rs both pass over a lost closing once `has_closed` holds by the seed's
own, outdated time. So `resume` says `saved`, and the lot has closed an hour early, for ever. With `--extend` it does ask, but
the `close_at` that its message advises is `refused: closed`.
"""

from decreekit import *

MARK = b"AFTER" if CONTROL else b"BEFORE"

with Network(3, THREE, STILL) as net:
    ns = net.create("lot", "--close-at", "4s")
    save(net, "BEFORE" + "x" * 200, 1, ns)
    net.ok("ns", "set", ns, "--close-at", "1h")
    save(net, "AFTER" + "x" * 200, 1, ns)
    time.sleep(7)
    cut_power(net.nodes)
    for segment in net.nodes[0].folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(MARK)) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files = try_backup(net, net.nodes[0], "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    code, out, why = net.text("ns", "resume", ns, "--timeout", "20s")
    if code:
        finish("close at" not in why, f"`ns resume` stops with {code}: {last(out + why)}")
    bid = net.run("write", ns, "a bid")[1][0]
finish(
    bid["outcome"] != "saved",
    f"`ns resume` said {last(out + why)!r}, and a bid an hour before the close is {bid.get('reason') or bid['outcome']}",
)
