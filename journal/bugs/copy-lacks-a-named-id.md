# A newcomer copies the loss of a named ID among forgotten ones

Scripts: none
State: open

A model that read the journal of 0.6.0 found it. A named write is saved and trimmed, and an hour later its neighbours' automatic IDs are forgotten. The leader's index then loses that ID's row, with every checksum sound. A newcomer copies from that leader, and once it leads, a retry of the write lands a second time.

## Cause

Catch-up checks that a copy has an ID for each trimmed entry, but only past the forgotten ones (crates/member/src/replica/tally.rs). Below them, nothing says which entries had names.

## What was weighed

No fix has been built.

| Option | What stands in the way |
|---|---|
| A second voter counts its named IDs in the gap | It must scan them for each gap, and the copy must wait for that before it files its last part. A voter that hears no second one gains nothing. This is the likeliest fix |
| The source checks itself against a stored count | Disks of earlier releases have no such count, and a member that copies only a part of a gap cannot add one to its own |

## Test

`a_newcomer_gets_a_named_id_that_its_leader_has_lost_among_the_forgotten_ones` in crates/sim/tests/traps/open.rs fails.
