"""In a namespace that was recovered earlier, `pipe --archive` tells its consumer to undo entries that were never lost.

Promises: a cursor resumes anywhere (docs/guarantees.md), `pipe --archive` gives the archive and the live log as one (docs/storage.md),
and only "a reader whose cursor is past the loss" is told to go back (crates/archive/README.md).

Steps: a namespace is recovered and resumed, gets more entries, is trimmed, and is archived for the first time. No recovery follows.
A new consumer runs `pipe --archive --cursor`, and its sink fails at the first batch. It runs again with a sound sink, and must get the entries.
It gets exit 6 and "undo the others". A consumer that starts `--from N` meets the same.
With --control the sink does not fail.

Cause: `Joined::open` in crates/archive/src/joined.rs starts at `Walk::before` (walk.rs), which is a bare cursor of era 0 whatever the
namespace's era. `Feed::open` in crates/keelway/src/commands/feed.rs stores it, and the next run holds it against the recovery.
"""

from decreekit import *

with Network(3) as net:
    net.create("orders")
    save(net, "old", 2)
    recover_from(net, nightly(net, net.nodes), "orders")
    saved = save(net, "new", 20)
    floor = sorted(saved)[10]
    net.ok("ns", "trim", "orders", "--below", f"{floor}@1")
    net.ok("archive", "orders", "--to", "vault")
    wanted = {seq: text for seq, text in saved.items() if seq >= floor}

    pipe = ("pipe", "orders", "--archive", "vault", "--cursor", "place", "--exec")
    if not CONTROL:
        net.text(*pipe, "exit 1")[0] or setup_failed("the sink did not fail")
    code, out, why = net.text(*pipe, "cat")
    entries = [json.loads(line) for line in out.split("\n") if line]
    got = {entry["seq"]: entry["data"] for entry in entries if entry["kind"] == "data"}
    finish(
        code != 0 or got != wanted,
        f"the consumer gets {len(got)} of {len(wanted)} entries and exit {code}: {last(why)}",
    )
