"""Two archivers may share an archive, so one that falls behind the other's trim must go on.

One is paused while the other archives five bids and trims them. With --control the other does not trim.
"""

from restorekit import *

with Network() as net:
    net.create("orders")
    archive = ("archive", "orders", "--to", "vault")
    slow = net.spawn(
        *archive, "--follow", "--part-age", "1s", stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    slow.stdout.readline() or setup_failed("it stored no part")
    slow.send_signal(signal.SIGSTOP)
    save(net, "saved", 5)
    net.ok(*archive, *(() if CONTROL else ("--keep", "0B")))
    slow.send_signal(signal.SIGCONT)
    kept = net.text("read", "orders", "--archive", "vault", "--raw")[1].count("saved")
    has_ended = wait(lambda: slow.poll() is not None, 5)
    said = f"exits {slow.returncode}: {slow.stderr.read().splitlines()[-1]}" if has_ended else "goes on"
finish(has_ended, f"the archive has {kept} of 5 bids, and the paused archiver {said}")
