"""A trim of what this home has read must not drop writes that a later era saved.

An archiver follows an app from a home of its own. A lot is created two seconds later, and the archiver gets its eleven entries.
A recovery loses five, and new writes are saved at 8 to 13. The archiver then trims the eleven that it has.
With --control the lot is there before the follow begins.
"""

from closingkit import *

with Network(*THREE) as net:
    net.create("house")
    home, archive = shutil.copytree(net.home / "home", net.home / "archiver"), net.home / "archive"
    archive.touch()
    ns = CONTROL and net.create("orders", "--app", "house")
    net.spawn("pipe", "--app", "house", "--follow", "--cursor", "place", "--exec", f"cat >> {archive}", "--home", home)
    time.sleep(2)
    ns = ns or net.create("orders", "--app", "house")
    save(net, "kept", 5)
    backup = take_backup(net, "night", ns)
    last = max(save(net, "lost", 5))
    wait(lambda: "lost 4" in archive.read_text(), 20) or setup_failed("the archiver lacks entries")
    recover_from(net, backup, "house", ns)
    saved = save(net, "new", 6)
    code = net.run("ns", "trim", ns, "--below", last + 1, "--home", home)[0]
    kept = {entry["seq"] for entry in net.ok("read", ns)}
    gone = [seq for seq, text in saved.items() if seq not in kept and text not in archive.read_text()]
finish(bool(gone), f"the trim exits {code}, and the saved writes {gone} are neither kept nor archived")
