# A committee without a majority throttles the readers of others

Scripts: `dead-committee-throttles-readers`
State: fixed

A model that checked the promises found it. A node sits on a busy committee and on a quiet one, and the busy one's other members are killed. Reading the quiet one's 10 MB through that node then took 21 to 34 s, against 0.1 s.

A node has one window for all its readers, and frees it when a majority of its busiest committee has answered a sounding. No answer counted as a full link, so the window fell to 16 KiB a second. The dead committee stayed the busiest, since its pre-votes counted as traffic.

A member whose link has broken, or that has missed three soundings, is no longer awaited, and elections no longer count. If no member is left, a reader's gateway is sounded instead. Dropping the window altogether would be simpler, but a link that is seconds behind also looks as if every member were mute.

The test is `a_committee_without_a_majority_slows_no_reader_of_another`. Members that are frozen, and not killed, still cost the first readers about 3 s, once.

That window has since been [replaced](../pacing-readers.md), along with the tests of its own workings.
