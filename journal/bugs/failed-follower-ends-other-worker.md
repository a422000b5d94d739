# A follower that has left makes another worker exit 0 with a backlog

Scripts: `failed-follower-ends-other-worker`
State: fixed

A model that tested the clients found it. A worker was paused past its lease. A following worker took over, its command failed, and it left. The first then exited 0 after 52 of 1,000 bids.

Each renewal of a follower calls its shares done, so that nobody waits for it. The ledger kept those marks after it had gone, and kept all marks across a seek. A follower's marks now end with its claim, and a seek voids all. That costs nothing.

The tests are the last cases of `vectors/groups.json`, which both ledgers take.
