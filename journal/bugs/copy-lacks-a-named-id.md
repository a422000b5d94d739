# A newcomer copied the loss of a named ID among forgotten ones

Scripts: none
State: fixed

A model that read the journal of 0.6.0 found it. A named write was saved and trimmed, and an hour later its neighbours' automatic IDs were forgotten. The leader's index then lost that ID's row, with every checksum sound. A newcomer copied from that leader, and once it led, a retry of the write landed a second time.

Catch-up checks that a copy has an ID for each trimmed entry, but only past the forgotten ones. Below them, nothing says which entries had names. So it now also fetches a second voter's named IDs for that stretch, and files both before the gap ends (`member/replica/named_ids.rs`). One question covers all the gaps of a step.

| Weighed | Why not |
|---|---|
| A second voter counts its named IDs | It scans as much, the counts must leave out repeats, and a mismatch only stalls the copy |
| The source checks itself against a stored count | Disks of earlier releases have no such count, and annexed IDs are dropped unread |

It needs network version 13. Such a copy sends its named IDs twice, and takes a round trip more for each step that has such a gap. A voter that hears from no second one for a second goes on without them, and then relies on [the source's own count](bare-majority-calls-namespace-absent.md).

The test is `a_newcomer_gets_a_named_id_that_its_leader_has_lost_among_the_forgotten_ones`, with and without the rule.
