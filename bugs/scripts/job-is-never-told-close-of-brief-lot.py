"""A worker that does not follow must be told of a soft close, also if the lot's entries age out within its extension.

Promise: with --closes "a namespace's last data is followed by `closed`" (docs/groups.md, G23).

A lot has --close-at 3s --extend 8s --max-age 4s. A job gets its one order at once. It is run again and again after the
close, and must get the notice. With --control the lot keeps entries for an hour.

Cause: only the order's stamp, or a head that is one extension old, proves the close, and a run that ends keeps neither
(crates/client/src/app_reader/close.rs).
"""

from connectorskit import *

with Network() as net:
    net.create("lot", "--app", "house", "--close-at", "3s", "--extend", "8s", "--max-age", "1h" if CONTROL else "4s")
    job = ("pipe", "--app", "house", "--group", "books", "--closes", "--exec", "cat >> got")
    net.ok("write", "lot", "an order")
    net.ok(*job)
    data_in(net.home / "got") == ["an order"] or setup_failed("the job did not get the order")
    time.sleep(12)

    def is_told() -> bool:
        net.ok(*job)
        return any(line["kind"] == "closed" for line in lines_in(net.home / "got"))

    told = wait(is_told, 25)
    finish(not told, f"in 25 s of runs after the close, the job was {'told' if told else 'not told'} of it")
