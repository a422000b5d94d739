"""A following worker must be told of a soft close, also if the lot's last data has aged out by then.

Promise: with --closes "a namespace's last data is followed by `closed`" (docs/groups.md, G23).

A lot has --close-at 20s --extend 2s --max-age 10s --max-size 1GB. Its one order reaches the worker at once, and ages
out before the close. The lot then refuses data as closed, and `ns closing --follow` proves the close. The worker must
get its notice within a minute of that. With --control the lot has no --max-size.

Cause: `Close::survey` in crates/client/src/app_reader/close.rs makes a new `ClosingWatch` each time, and keeps nothing:
neither the time of the last data, which the worker has seen, nor that an earlier head had the same size.
`ClosingBounds::learn_dropped` bounds a dropped entry's time only if there is no limit on bytes, and the age limit is
over 5 s longer than the extension. Otherwise each survey puts the latest close one extension after its own time.
"""

from connectorskit import *

WATCH = 60

with Network() as net:
    size = () if CONTROL else ("--max-size", "1GB")
    net.create("lot", "--app", "house", "--close-at", "20s", "--extend", "2s", "--max-age", "10s", *size)
    worker = start(net, "pipe", "--app", "house", "--group", "books", "--follow", "--closes", "--exec", "cat >> got")
    net.ok("write", "lot", "an order")
    wait(lambda: data_in(net.home / "got") == ["an order"], 8) or setup_failed("the worker did not get the order")
    time.sleep(23)
    late = net.run("write", "lot", "a late order")[1][0]
    late["reason"] == "closed" or setup_failed(f"the lot has not closed: {late}")
    proved = net.ok("ns", "closing", "lot", "--follow")[-1]["closed"]
    is_told = wait(lambda: any(line["kind"] == "closed" for line in lines_in(net.home / "got")), WATCH)
    finish(
        not is_told,
        f"the lot refuses data, `ns closing --follow` ends with closed={proved}, and the worker was "
        + (
            "told"
            if is_told
            else f"not told in {WATCH} s; its lag is {lag(net, 'books')['lag']}, and it said {worker.said()!r}"
        ),
    )
