"""A job that reads from a time to come, and runs more often than entries age out, must get the entries from that time on.

Promise: a cursor resumes with no gap (docs/guarantees.md, R4), and a start moves with the floor until its first entry.

A lot keeps its data for 4 s. `pipe --from TIME --cursor FILE` runs twice a second, while earlier bids come and age out.
Then TIME comes, and one more bid. Every run must exit 0, and the job must get just that bid. With --control the lot
keeps its data.

Cause: `Reader` in crates/protocol/src/reader.rs drops a page of entries that are older than the time without a batch, so
a place that waits for a time never moves. `Read::settled` in reader/jumps.rs resumes it as a fixed `Start::After`, which
fails as `trimmed` for ever once the floor has passed it, though no entry that the job wants is gone.
"""

from datetime import datetime, timezone

from connectorskit import *

with Network() as net:
    net.create("lot", *(() if CONTROL else ("--max-age", "4s")))
    begins, out = int(time.time()) + 15, net.home / "out"
    at = datetime.fromtimestamp(begins, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    job = ("pipe", "lot", "--from", at, "--cursor", "place", "--exec", f"cat >>{out}")
    runs = []
    while time.time() < begins - 3:
        runs.append(net.text(*job))
        net.ok("write", "lot", "early")
        time.sleep(0.5)
    while time.time() < begins + 1:
        runs.append(net.text(*job))
        time.sleep(0.5)
    net.ok("write", "lot", "wanted")
    runs.append(net.text(*job))
    got, failed = data_in(out), [why for code, _, why in runs if code]
finish(
    bool(failed) or got != ["wanted"], f"the job got {got}, and {len(failed)} of {len(runs)} runs failed: {failed[-1:]}"
)
