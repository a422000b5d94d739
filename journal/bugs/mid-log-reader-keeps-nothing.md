# A cursor with no lineage is told to keep nothing

Scripts: `mid-log-reader-keeps-nothing`
State: open

Models that tested the clients found it. A reader that began in the middle of a recovered log has no [lineage](second-recovery-undoes-trimmed-entries.md), nor has a cursor of 0.5.0. If a second recovery loses its era, it is told to keep 0 entries, though some remain.

For a saved cursor nothing can tell, since the lost `Resume` was the only record of where that era began. A new reader could fetch the policy as it starts, but every bidder and HTTP poller would then fetch megabytes. A query for a log's `Resume`s alone, with a proof that they are all, would cure it. No fix has been tried.
