# Members dropped entries on one member's word

Scripts: `far-voter-stalls-catch-up`
State: open after a failed attempt

The design of the agreed floor left it open, and scripts in the simulator then showed it. They plant one wrong row in the leader's index. With a wrong retention or a wrong count of bytes, the leader proposed too high a floor, and every member dropped those entries.
A member that caught up copied a false floor, or passed over entries that only its source had dropped and lost its own below them. A full member that was left behind dropped whatever its leader had.

Each of those paths believed one node. No follower can judge a floor as it judges a write, since that takes its disk and its clock, and two members could then judge one batch differently. So the checks come before the log, or beside it:

- The leader asks the voters what each one's own retention, disk and clock let go, and proposes no more than a majority does (`core/lead/floors.rs`).
- A member that catches up takes the lower of its source's floor and its witness's.
- It passes over a gap only once a second voter has dropped as much (`core/replica/gaps.rs`). If that one still holds the entries, it says so and copies nothing.
- A full member drops only what two other members have dropped.

No batch and no row has changed. The costs are a round trip before each floor, a look at the disk on each follower, and in a catch-up a round trip whenever the floors have risen.
A full member that hears only one other now stays full until a second returns, or its operator frees space.

The first form asked about one namespace at a time. A model that tested it put the second voter 100 ms away, with 300 namespaces under a retention, and the member never caught up (`far-voter-stalls-catch-up`). One question now covers the next 1,024.

The tests are in `crates/sim/tests/traps/false_floors.rs`, and each fails without its rule.

## What is left

A voter that catches up, and hears from no second voter for half a second, still believes its leader. It does so too under a leader that cannot commit without it.
`a_member_that_hears_only_a_faulty_leader_keeps_its_entries` shows that. The absent member keeps the entries on its disk.

Such a voter may be the one that the majority needs, and the entries whose age it would have to check are the very ones that are gone. So it cannot tell a faulty leader from a sound one.
Making it wait was tried, and stops a sound committee of three that has lost one member. `a_member_that_hears_only_a_sound_leader_passes_over_what_a_retention_has_dropped` shows that without its rule.

The leader also believes a member about a floor that it reached under 0.2.0. That member has already dropped those entries, and may have told readers so.
