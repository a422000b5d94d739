"""`may-write` must not exit 0 once a soft close has come, and `ns closing --follow` must end.

The last bid ages out before the close. With --control the namespace has no retention.
"""

from restorekit import *

with Network() as net:
    net.create("lot", "--close-at", "5s", "--extend", "6s", *["--max-age", "1s"] * (not CONTROL))
    net.ok("write", "lot", "first")
    time.sleep(9)
    net.ok("grant", "lot", net.key("bob"))
    watch = net.spawn("ns", "closing", "lot", "--follow")
    answer, said, _ = net.text("may-write", "lot", "bob")
    write = net.text("write", "lot", "second", "--key", "bob")[0]
    ends = wait(lambda: watch.poll() is not None, 20)
finish(
    (answer == 0) != (write == 0) or not ends,
    f"`may-write` exits {answer} with {said.strip()!r}, the write exits {write}, and the watch ends: {ends}",
)
