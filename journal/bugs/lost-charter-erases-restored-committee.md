# Handovers of a lost history erased a restored committee

Scripts: `lost-charter-erases-restored-committee`, `gateway-keeps-lost-child`
State: fixed

A model that tested restores found both. Three members were restored from before a move, were confirmed, and saved new writes. A gateway that had been off still held the move's charters. When a member rebooted and asked around, all three learned them, gave up their seats and erased their data.
With a lost birth in place of a move, the gateway and then a member routed the namespace for ever to a committee that nobody held.

## The cause

A certified charter outranked any log that lacked it. A restored log could not tell a charter of the lost history from one that it had yet to reach, since both histories use the same terms and indexes.

## The fix

- **A confirmation makes the term leap,** by 2²⁰, or to half the clock's seconds if that is more, so that a later restore of the same backups leaps further. Children inherit the term.
- A log holds all that was committed in terms before its last. So a member whose log has leapt ignores a later generation that was certified before the leap. Committees that were never restored judge as before.
- It ignores such a birth too, unless the child has the parent's members. That child is born again, which gives the gateways that know of it somebody to talk to. Members fetch the birth from a gateway that seeks the child.
- If a leader of the other history speaks to the restored members, the confirmation was false and two committees are at work. They then give way, as they did before.

## What is left

A node with no seat that has learned a lost move keeps it, and finds no member for that committee, so the manual has it started on an empty folder. It can pass the move on to other such nodes, and cannot take a seat in that committee.
To drop a charter on the word of earlier members would let any majority of former members take a committee's gateways from it. `a_gateway_that_knows_a_lost_move_finds_the_restored_members` is ignored, and shows this.

## The tests and the cost

`traps/lost_histories.rs` has a script for each rule, which fails without it. The model has no charters to ignore, and to it a leap is one more term. Terms are about 900 million after a restore, and a confirmation on a node that has not found its leader yet can cost its committee one election.
