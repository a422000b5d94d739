# A follower waits at a floor that a recovery has lost

Scripts: none
State: open

The simulator found it, in restore 510005899. A follower was told that its namespace was trimmed, and began again at that floor, 14. After a recovery the log ended at 11, and the follower got none of the new era's entries and no error.

A floor is a bare number, so the new read has no era to hold against the next one, and it waits for entry 14. `trimmed` could carry a cursor with its era, as `diverged` does. No fix has been tried. The ignored test is `a_follower_that_starts_at_a_floor_hears_of_a_recovery`.
