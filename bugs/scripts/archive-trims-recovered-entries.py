"""`archive --keep` must trim only what the archive holds, also after a recovery.

Six bids are archived, and a recovery loses them. Eight other bids are saved, five under the same numbers, and the same
command runs again. Each must still be in the log or the archive. With --control the lost bids were never archived.
"""

from restorekit import *

with Network() as net:
    net.create("orders")
    archive = ("archive", "orders", "--to", "vault", "--keep", "0B")
    time.sleep(2)
    copy_folders(net, "old")
    save(net, "lost", 6)
    if not CONTROL:
        net.ok(*archive)
    restore(net, "old", "orders")
    saved = save(net, "new", 8)
    code, out, _ = net.text(*archive)
    kept = net.text("read", "orders", "--raw")[1] + net.text("read", "orders", "--raw", "--archive", "vault")[1]
    gone = sum(text not in kept for text in saved.values())
finish(gone > 0, f"{gone} of 8 saved bids are in neither the log nor the archive. The command exits {code}: {out!r}")
