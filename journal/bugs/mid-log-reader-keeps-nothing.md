# A cursor with no lineage is told to keep nothing

Scripts: `mid-log-reader-keeps-nothing`
State: fixed

Models that tested the clients found it. A reader that began in the middle of a recovered log has no [lineage](second-recovery-undoes-trimmed-entries.md), nor has a cursor of 0.5.0. If a second recovery loses its era, it is told to keep 0 entries, though some remain.

For a saved cursor nothing can tell, since the lost `Resume` was the only record of where that era began.

So a reader with no lineage now fetches the policy before it gives its first entry, unless it asked for just one. A cursor of 0.5.0 gains its lineage at its next entry.

That costs the whole policy, which can be megabytes, for each read that starts in the middle of a recovered log with no cursor. A proof of the `Resume`s alone would need another hash in every head.

The tests are `a_reader_that_began_past_the_resume_keeps_what_came_before_it`, which failed without the fix, and `test_a_floor_and_a_start_past_the_resume_are_places_in_their_eras`.
