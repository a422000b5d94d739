# A follower waits at a floor that a recovery has lost

Scripts: none
State: fixed

The simulator found it, in restore 510005899. A follower was told that its namespace was trimmed, and began again at that floor, 14. After a recovery the log ended at 11, and the follower got none of the new era's entries and no error.

A floor is a bare number, so the new read has no era to hold against the next one, and it waits for entry 14.

A reader that a trim cuts off already asks for a head. Its client now keeps the floor with that head's era, and takes its next read from that number for one from a cursor. That read ends as `diverged` if the place is lost. It costs nothing. A floor that is handed to another process is still a bare number, and `earliest` is the safe start there.

The tests are `a_read_from_the_floor_that_ended_the_last_hears_of_a_loss`, which failed without the fix, and `test_a_floor_and_a_start_past_the_resume_are_places_in_their_eras`.
