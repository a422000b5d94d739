"""Repeating `ns trim --id` must not drop writes that a later era saved.

An archiver reads eleven entries, and trims them under an ID. A recovery loses five of them, and the trim. New writes are saved
at 8 to 13, and the archiver repeats its command. With --control the recovery loses nothing.
"""

from closingkit import *

with Network(*THREE) as net:
    ns = net.create("orders")
    save(net, "kept", 5)
    backup = take_backup(net, "night", ns)
    save(net, "lost", 5)
    archiver = {"KEELWAY_HOME": str(shutil.copytree(net.home / "home", net.home / "archiver"))}
    last = net.ok("read", ns, env=archiver)[-1]["seq"]
    trim = ("ns", "trim", ns, "--below", last + 1, "--id", "archived")
    net.ok(*trim, env=archiver)
    recover_from(net, take_backup(net, "later", ns) if CONTROL else backup, ns)
    saved = save(net, "new", 6)
    codes = [net.run(*trim, env=archiver)[0] for _ in range(2)]
    gone = sorted(saved.keys() - {entry["seq"] for entry in net.ok("read", ns)})
finish(bool(gone), f"two repeats of the trim exit {codes}, and of the new era's saved writes {gone} are gone")
