"""A group that begins with --from next must be told of the closes after its start, and of no earlier one.

Promise: with `--from next` "a new group passes over earlier entries and closes", and with --closes a namespace's last
data is followed by `closed` (docs/groups.md, G23, G24).

`old` has a soft close. It gets an order, closes, and is trimmed, all well before the group begins. `open` is kept open
by an extension of an hour. The group begins, `open` gets no more orders, and its owner shortens the extension to 1 s,
which closes it. The worker must be told of `open`, and not of `old`. With --control `old` is not trimmed, and `open` is
closed with `ns close`.

Cause: `Close::survey` in crates/client/src/app_reader/close.rs calls a close earlier only if `closes_at` is known and
not after the group's start. It is unknown once the last data is dropped, although the latest bound is long past. And
it lies before the entry that closed the lot, if that shortened the extension or set a `close_at` that was past.
"""

from connectorskit import *

with Network() as net:
    names = {
        net.create("old", "--app", "house", "--close-at", "4s", "--extend", "1s"): "old",
        net.create("open", "--app", "house", "--close-at", "4s", "--extend", "1h"): "open",
    }
    last = net.ok("write", "old", "an order")[0]["seq"]
    net.ok("write", "open", "an order")
    wait(lambda: net.ok("ns", "closing", "old")[0]["closed"], 30) or setup_failed("`old` did not close")
    if not CONTROL:
        net.ok("ns", "trim", "old", "--below", last + 1)
    time.sleep(10)
    flags = ("--group", "books", "--from", "next", "--closes", "--exec", "cat >> got")
    net.ok("pipe", "--app", "house", *flags)
    net.ok("ns", "closing", "open")[0]["closed"] is False or setup_failed("`open` closed before the group began")
    time.sleep(2)
    net.ok("ns", *(("close", "open") if CONTROL else ("set", "open", "--extend", "1s")))
    wait(lambda: net.ok("ns", "closing", "open")[0]["closed"], 30) or setup_failed("`open` did not close")
    net.ok("pipe", "--app", "house", *flags)
    told = sorted(names[line["ns"]] for line in lines_in(net.home / "got") if line["kind"] == "closed")
finish(
    told != ["open"], f"`old` closed before the group began and `open` after, and it was told of the close of {told}"
)
