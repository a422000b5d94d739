"""A `pipe` that is stopped with SIGTERM must give its command whole lines, or stop it too.

The command appends a batch of 300 kB to a file, and is slow to begin. With --control no signal is sent.
"""

from restorekit import *

with Network() as net:
    net.create("orders")
    save(net, "x" * 1000, 300)
    pipe = net.spawn("pipe", "orders", "--cursor", "place", "--exec", "touch out; sleep 2; cat >> out")
    wait((net.home / "out").exists, 20) or setup_failed("the command did not start")
    CONTROL or pipe.terminate()
    pipe.wait()
    time.sleep(3)
    got = (net.home / "out").read_text()
finish(got[-1:] not in ("", "\n"), f"the command appended {len(got)} bytes, which end with {got[-12:]!r}")
