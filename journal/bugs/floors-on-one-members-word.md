# Members dropped entries on one member's word

Scripts: `far-voter-stalls-catch-up`
State: fixed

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

## A voter that hears only its leader

Such a voter may be the one that the majority needs. Making it wait was tried, and stops a sound committee of three that has lost one member (`a_member_that_hears_only_a_sound_leader_passes_over_what_a_retention_has_dropped`).
So at first it believed its leader, and the leader likewise believed a member about a floor that it had reached under 0.2.0.

Nobody can repeat the arithmetic of a past floor, but the policy bounds it (`core/upkeep/grounds.rs`). An entry can be gone only if a trim covers it, if it outlived a limit on age while that was in force, or if the entries after it fill a limit on bytes.

- A lone voter holds each new floor against its own copy of the namespace, and takes only the part that the copy explains.
- Before it passes over a gap, it asks the source for its grounds, and holds a limit on age against the stamp of its own last entry. Without grounds it waits for a second voter, and says why.
- A floor of 0.2.0 is proposed only if a majority's own copies explain it. That goes for the leader's own too.

The bound must never be below a sound floor. So it goes by log time, which wrong clocks cannot take back, and a leader proposes no floor for a time that the clocks have since left. A new leader counts the entries that it cannot commit alone.

It costs a lone voter one round trip for each 1,024 namespaces with gaps, and a read of their policies. A committee whose only other live member has lost entries without cause now waits, where it used to go on without them.
The tests are `a_member_that_hears_only_a_faulty_leader_keeps_its_entries` and `a_floor_of_0_2_0_that_no_retention_explains_drops_nothing`.

The bound is not the floor. Once a voter's own last entry is past the retention, it believes its leader about the later ones, which it never had. And bytes that were written after a limit was lifted count toward that limit.
