# A stopped node's backup takes a damaged last flush for a torn one

Scripts: none
State: fixed

A model that read the backup's code suspected it, and a test of the store showed it. A start refuses bad bytes that the restart note shows were flushed. The backup read no note, so it left out those writes and reported no damage.

It now looks for the notes of the journal's owner, and reports that damage as any other. After a reboot there is no note, and no program can tell.

The test is `a_reader_of_the_tail_is_told_of_damage_that_only_the_note_shows`. The fix costs nothing.
