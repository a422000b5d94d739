"""A worker that fails as diverged, and gives no entry, must not let its home's trim drop a later era's writes.

An archiver is a group's worker with a home of its own, and has eleven entries. A recovery loses five, and new writes are saved
at 8 to 13. Its next run fails, as it should. It then trims the eleven that it has. With --control that run is left out.
"""

from closingkit import *

with Network(*THREE) as net:
    ns = net.create("orders")
    save(net, "kept", 5)
    home, archive = shutil.copytree(net.home / "home", net.home / "archiver"), net.home / "archive"
    group = ("pipe", ns, "--group", "archive", "--home", home)
    job = (*group, "--exec", f"cat >> {archive}")
    net.ok(*job)
    log = net.ok(*group, "--lag")[0]["group"]
    backup = take_backup(net, "night", ns, log)
    last = max(save(net, "lost", 5))
    net.ok(*job)
    recover_from(net, backup, ns, log)
    saved = save(net, "new", 6)
    CONTROL or print("the worker exits", net.text(*job)[0])
    code = net.run("ns", "trim", ns, "--below", last + 1, "--home", home)[0]
    kept = {entry["seq"] for entry in net.ok("read", ns)}
    gone = [seq for seq, text in saved.items() if seq not in kept and text not in archive.read_text()]
finish(bool(gone), f"the trim exits {code}, and the saved writes {gone} are neither kept nor archived")
