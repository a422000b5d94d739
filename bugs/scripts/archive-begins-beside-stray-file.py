"""`archive --keep` must not begin where its volume is missing, also if the mount point holds a stray file.

A log's first `archive --keep` goes to vault/archive while nothing is mounted on `vault`. The volume is then mounted, and
every order must be in the log or in the archive. With --control the volume is there from the start.

Cause: only an empty folder shows that a volume is away (`doubt_of_volume` in crates/archive/src/folder.rs).
"""

from restorekit import *

with Network() as net:
    net.create("orders")
    saved = save(net, "order", 50)
    vault = net.home / "vault"
    vault.mkdir()
    (vault / "stray").touch()
    mount = lambda: subprocess.run(["mount", "-t", "tmpfs", "tmpfs", vault], check=True)
    CONTROL and mount()
    code = net.text("archive", "orders", "--to", vault / "archive", "--keep", "0B")[0]
    CONTROL or mount()
    read = net.ok("read", "orders", "--from", "earliest") + net.run("read", "orders", "--archive", vault / "archive")[1]
    subprocess.run(["umount", vault], check=True)
    left = len({line["seq"] for line in read if line.get("kind") == "data"})
    finish(left < len(saved), f"exit {code}; once the volume is mounted, {left} of {len(saved)} orders can be read")
