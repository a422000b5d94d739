"""A worker without --follow may exit 0 only once each share is dealt with, or is held by a following worker.

A worker is paused past its lease in its first batch. A follower takes over, its command fails, and it leaves the group.
The first worker then goes on alone. If it exits 0, it must have had every entry.
With --control there is no follower.
"""

from connectorskit import *

with Network() as net:
    net.create("orders")
    saved, out = save(net, "b" * 20_000, 1000), net.home / "out"
    pipe = ("pipe", "orders", "--group", "books", "--lease", "2s", "--exec")
    worker = start(net, *pipe, "cat >> out; sleep 1")
    wait(out.exists, 20) or setup_failed("the worker got no batch")
    worker.send_signal(signal.SIGSTOP)
    time.sleep(3)
    len(data_in(out)) < len(saved) or setup_failed("the first batch held everything")
    if not CONTROL:
        has_ended(start(net, *pipe, "sleep 2; exit 1", "--follow"), 30) or setup_failed("the follower did not end")
    worker.send_signal(signal.SIGCONT)
    has_ended(worker, 90) or finish(True, "the worker does not end")
    code, had, after = worker.returncode, len(set(data_in(out))), lag(net, "books", "orders")
finish(
    code == 0 and had < len(saved),
    f"the worker exits {code} after {had} of {len(saved)} bids, and the group has {len(after['workers'])} other workers",
)
