# A lot that is down when a job begins from `next` is later given whole

Scripts: `lot-down-at-next-replays-history`
State: fixed

A model that tested the clients found it. An app's first read fixes its start in each namespace.

A lot's committee is down during the first run of `pipe --app --from next --cursor`, which exits 4. The next run exits 0, and gives the lot's 20 old bids with the one that is new.

Such a lot gets the place 0, and its start is found later by the time of the first read. That time stayed in memory.

It is now in the lot's [note](app-reader-takes-plain-readers-place.md), so any later read can find the start. If a trim has by then taken all from before that time, the lot is reported, since newer entries may have gone too.

The test is `test_a_later_read_finds_the_start_of_a_lot_that_was_down` in `conformance/test_notes.py`, for all three clients. It writes the note itself, and only the script stops a committee.
