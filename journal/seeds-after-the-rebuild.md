# What random runs found after the core was rebuilt

Members had just come to face gateways, the index was new, and every script passed. Random runs still failed in 8 of 40,000 seeds. None lost or doubled an entry.

| Symptom | Cause | Cure | Test |
|---|---|---|---|
| A policy page fails its proof | A tiny namespace's policy is read from its entries, and every write with an invitation passed for a policy entry. One that grants nothing new is not one. A member that loaded the namespace would also get another policy hash than the others | Such writes are left out. A first use already ends the namespace's time as a tiny one | `an_invitation_that_grants_nothing_new_is_no_part_of_a_small_policy` |
| A follow is granted and then gets nothing | A gateway's own member took a follow at once, but the end of the follow before it came through the loopback queue, after the grant | Both go the same way | `a_follow_outlives_the_end_of_the_one_before_it` |
| A committee has no majority after a move | After a restart the leader offered a position from before the move. A new voter took itself for a learner, and waited for a witness among members that had left | An offer names the voters at the leader's tip | `a_new_voter_does_not_wait_for_witnesses_that_have_left` |
| A committee that has moved wholly is never found | Strangers are asked after four questions in vain, and the count began again whenever all requests had been given up | Only an answer resets the count | `trap_31_a_search_goes_on_when_its_requests_are_given_up` |
| An honest node is called a liar | A grant waited for its charter, the follow was audited meanwhile, and the old grant met the audit's higher floor | An audit voids parked answers, as a decline does | No script: only the seed showed it |
| The lead goes round for evenness | See below | | `leaders_that_see_the_same_idle_member_do_not_swamp_it`, `a_leader_does_not_give_its_surplus_away_twice` |
| The lead goes between a drained node and a hung one | The drained node went by a report from before the hang | An heir is asked first | `a_drained_leader_does_not_hand_over_by_an_old_report` |
| Elections go on in a committee that can commit nothing | A member whose flush hung granted pre-votes, and one whose checks hung granted the votes | The first abstains too | `a_member_that_cannot_flush_makes_no_majority_for_an_election` |
| A run uses up its events | The simulator dialled a dead peer 3,000 times a second, where the real driver waits at least 5 ms | A refusal takes 5 ms | |

## Evening out leaders

Each leader handed committees to a lighter member until the two were level. Several leaders saw the same light member, which ended up with the most and did the same. A leader also gave more away in its next review,
because the reports did not show its first handovers yet.

The scripts bring a fifth node back to 32 committees, with links and flushes of 10 ms and a review every 300 ms. The table counts handovers.

| Rules | One node led all | Four nodes led 8 each |
|---|---|---|
| Give only what is above the members' average | 93 | |
| The same, with handovers in flight left out of a node's report | 41 | |
| Ask the heir first, and even out once in a period | 25 | 10 |
| All three | 25 | 4 |
| The least that brings every node down to 7 | 25 | 4 |

The price is that a light member is filled only until nobody leads more than its share: the second case ends at 7, 7, 7, 7 and 4.

## What was left open then

Both loops of elections [have since been fixed](bugs/restless-leads.md), and `traps/restless.rs` has their scripts.

Disks that hover at the reserve pass the lead back and forth, about once a second. Writing takes a leader below the reserve, the cleaner lifts the other member just above it, and each handover is right when it is made.
One seed in over 100,000 shows it. No promise is broken. The likely cure is to ask an heir for a margin above the reserve. An idle node would then have to go on measuring its disk
until it has that margin, or a committee could stay with a full leader.

A committee can hold an election every 5 s while it can commit nothing. In the one seed that shows it, every member is gated, so all are needed. One must catch up, and every index hangs.
That member still votes, since all that it holds is checked. It could abstain while its index hangs and it is known to be behind, but another leader might be able to serve it from the log.

Seeds 3000000 to 4040000 then ran on `68d2a09`, on 26 machines, which is before the cure for members whose flush hangs. One range of 40,000 did not finish in time. Of the other million, 33 failed, and none by a lost, changed, doubled or unauthorized entry.

| Failure | Seeds | What is known |
|---|---|---|
| The terms keep growing | 19 | Not traced. The two loops above fail in these words |
| A first entry is not read | 11 | In 3223931 a committee splits while disks are full. Its child has a leader and a majority, but gateways never learn of its birth, so reads there end as unavailable. 3181873 has a full member too |
| No write after healing | 2 | 3622757 ends with full disks, and 3973664 as unavailable. Not traced |
| An honest batch is rejected | 1 | In 3009067 a member is restored from an old copy, catches up from a deposed leader, and then rejects that leader's batch. The cause was not found |

Seeds 5000000 to 5375000 ran on `c7b2ab3`, with four of the 15 ranges cut short, and 13 failed. Eleven made no progress, in the ways above. In 5157631 a member again rejects an honest batch just after it has caught up.
In 5103666 a client asks again for a follow under the same tag, gets a grant that appears to have been on its way already, and calls an honest node a liar for the low head. Both are open.

## Wrong guesses

- The audit's higher floor looked useless, since a node can always replay the reader's own head. Removing it failed a test: it is what tells a quiet follow that its log was restored from an old copy.
- The first wait for a dead peer delayed the dial. Nodes dial each other while the world starts, so that shifted the timing of every script, and two no longer failed in their stated way without their rules.
- The first script for the invitation passed without the cure, because its namespace had five entries and was no longer tiny.
