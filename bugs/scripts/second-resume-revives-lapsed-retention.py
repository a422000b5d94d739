"""A recovery from sound backups must not drop data by a retention that the namespace's policy does not have.

The promise: "a recovery loses whatever no survivor or backup holds" (README.md), and so nothing that the backups do hold.

The steps: a recovery loses `--max-age 20s` behind a bad byte. The owner resumes with 0.6.0, which repeats no retention, so the policy
keeps everything, and a later client's `resume` says that nothing is left to do. The owner saves twenty entries. Later all disks are
lost, the stewards recover from sound backups, and the owner runs a plain `ns resume`. It passes if the entries remain.
With --control there is no second recovery. KEELWAY_0_6_BIN names release 0.6.0.

The cause: `settings` and `lacks` in crates/log/src/resumption.rs repeat a setting that any earlier era has lost. Unlike a lost deletion
or close, it does not lapse once the namespace has been opened, so it lands on a whole era's data that was saved without it.
"""

from decreekit import *

OLD, NEW = os.environ.get("KEELWAY_0_6_BIN") or setup_failed("set KEELWAY_0_6_BIN"), fieldnet.BIN

with Network(3, THREE, STILL) as net:
    ns = net.create("orders")
    save(net, "BEFORE" + "x" * 200, 1, ns)
    net.ok("ns", "set", ns, "--max-age", "20s")
    time.sleep(7)
    cut_power(net.nodes)
    for segment in net.nodes[0].folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"BEFORE")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files = try_backup(net, net.nodes[0], "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)
    use_binary(OLD)
    net.ok("ns", "resume", ns)
    use_binary(NEW)
    net.ok("ns", "resume", ns)
    if net.ok("ns", "policy", ns)[0].get("max_age_ms"):
        finish(False, "the retention was repeated before any new data")
    saved = save(net, "order", 20, ns)
    time.sleep(22)
    if not CONTROL:
        files = nightly(net, net.nodes)
        cut_power(net.nodes)
        power_on(net.nodes, on_new_disks=net.nodes)
        must_recover(net, files, resume=[ns])
    time.sleep(5)
    left = payloads(net, ns)
finish(len(left) < len(saved), f"{len(left)} of {len(saved)} entries that were saved with no retention remain")
