"""`archive --keep` must not begin where its volume is missing, also if a folder further up is a mount.

Promise: it refuses a place "whose parent is missing" (CHANGELOG.md, docs/storage.md).

Volumes are mounted at run/media/USER/LABEL, where `run` is a tmpfs that holds other files, as on many systems. After a
boot without the volume, `run/media` is missing. A log's first `archive --keep` goes to run/media/me/vault/archive. It must
refuse, and trim nothing. With --control `run` is a plain folder.

Cause: `doubt_of_volume` in crates/archive/src/folder.rs allows any number of missing folders below any mount but `/`.
"""

from restorekit import *

with Network() as net:
    net.create("orders")
    saved = save(net, "order", 50)
    run = net.home / "run"
    run.mkdir()
    CONTROL or subprocess.run(["mount", "-t", "tmpfs", "tmpfs", run], check=True)
    (run / "lock").mkdir()
    code, _, why = net.text("archive", "orders", "--to", run / "media/me/vault/archive", "--keep", "0B")
    CONTROL or subprocess.run(["umount", run], check=True)
    left = sum(line["kind"] == "data" for line in net.ok("read", "orders", "--from", "earliest"))
    finish(
        left < len(saved), f"exit {code}; after the next boot {left} of {len(saved)} orders exist anywhere {why[-120:]}"
    )
