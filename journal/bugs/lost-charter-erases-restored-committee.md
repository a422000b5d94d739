# Handovers of a lost history erased a restored committee

Scripts: `lost-charter-erases-restored-committee`, `gateway-keeps-lost-child`
State: fixed

A model that tested restores found both. Three members were restored from before a move, were confirmed, and saved new writes. A gateway that had been off still held the move's charters. When a member rebooted and asked around, all three learned them, gave up their seats and erased their data.
With a lost birth in place of a move, the gateway and then a member routed the namespace for ever to a committee that nobody held.

## The cause

A certified charter outranked any log that lacked it. A restored log could not tell a charter of the lost history from one that it had yet to reach, since both histories use the same terms and indexes.

## The fix

- **The election after a confirmation makes the term leap,** to 64 times the clock's seconds, so that a later restore leaps further, whichever backups it is from. If the log is already past that, it leaps by 2²⁰. A child's log begins in its parent's term.
- A log holds all that was committed in terms before its last. So a member whose log has leapt ignores a later generation that was certified before the leap. Committees that were never restored judge as before.
- It ignores such a birth too, unless the child has the parent's members. That child is born again, which gives the gateways that know of it somebody to talk to. Members fetch the birth from a gateway that seeks the child.
- If a leader of the other history speaks to the restored members, the confirmation was false and two committees are at work. They then give way, as they did before.

## What the first form missed

A model that tested the fix found three more ways to the same loss.

- **A second restore did not leap past the first.** The leap was by at least 2²⁰, at half a term a second, so each restore put the terms 24 days ahead of the clock, and two restores of one backup reached the same term. The clock alone now sets the term, and restores 5 s apart are told apart. The largest step that a member accepts grew from 2³² to 2³⁸ terms for that.
- **A lost grandchild was taken for a living one,** which the first form brought in. While its parent was being born again, the grandparent's log seemed to hold its carve-out, so its lost moves were learned. A birth now waits until its own parent can judge it.
- **One fast clock took a history's terms out of a later restore's reach.** Each confirmed node leapt by its own clock, and the highest term won. A node is often confirmed before it has met the others, so the leap now comes at the election.
  A confirmed copy says so in its answers until it has rejoined, and whoever wins a pre-vote with such an answer leaps by the time that a majority's clocks have reached. Every voter tells the time before it answers.

## What is left

If most members' clocks were fast at an earlier restore, the history that began then has terms which a later restore of older backups does not pass, until the clocks do. Its moves can then still unseat the restored members. No backup shows how far those terms went.
The ignored `a_restore_leaps_past_one_at_which_most_clocks_were_fast` shows this. A certificate has only a term and an index, so to a member such a charter looks like that of a later restore which it has missed.
Ignoring a charter whose index the member's log has committed past was tried. It failed its script, since a member forgets its commit index at a reboot, which is just when it asks around. It would also have covered only a history that has outgrown the lost one.

A node with no seat that has learned a lost move keeps it, and finds no member for that committee, so the manual has it started on an empty folder. It can pass the move on to other such nodes, and cannot take a seat in that committee.
To drop a charter on the word of earlier members would let any majority of former members take a committee's gateways from it. `a_gateway_that_knows_a_lost_move_finds_the_restored_members` is ignored, and shows this.

## The tests and the cost

`traps/lost_histories.rs` has a script for each rule, which fails without it, and `each_restore_leaps_past_the_one_before_it_from_any_backup` tests the leap's size. The model `Eras` loses a write without the leap, without the clock, with the fastest clock, and if earlier charters are heeded. It forks if later charters or living leaders are ignored.
Terms are about 115 billion after a restore, and each answer between members is a byte longer.

The mechanism that this describes is gone. [Decrees](../decrees.md) replaced it, and `any_mix_of_two_histories_disks_needs_one_decree` guards the same promise.
