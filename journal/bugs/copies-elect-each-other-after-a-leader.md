# Copies elected each other when a present leader stepped down

Scripts: none
State: fixed

The simulator found it in a run that withheld a leader's offers. It has not been shown on real processes.
Two of three members were put back from backups that had missed a restore, and were confirmed and vouched for. They followed the third, but its offers never arrived, so it stepped down. They then elected each other, and gave a number twice.

## The cause

A copy asks for [objections](lost-history-goes-on-beside-the-present.md) only while it has no leader, and after its first moments only once in each review. An election is much quicker than that.

## The fix

A copy that loses a leader from past a leap, before its own log has passed that leap, acts for one second as if that leader had objected. It asks at once, and again after half a second. An objection that arrives stands as any other does.

The first form let the copy's election timer run in that second. Its backoff grew, and copies whose leader had died waited for about four seconds. The timer now waits too.
To count the leader as an objector for good was weighed. A plain restore whose first leader died would then wait for a second confirmation.

## What is left

A leader that dies or is cut off cannot object, so copies that are vouched for go on without its writes after that second.

## The tests and the cost

`copies_that_lose_a_present_leader_ask_again_before_they_elect_each_other`, in `traps/lost_twice.rs`, fails without the rule. The script after it shows that copies whose leader has died have another within 1.3 s.
That second is the cost. The models do not have the rule, which only takes quorums away.
Of the random restores 135000000..135002000, the same two fail with it and without it. Their totals are the same too, so they seldom reach the rule, if at all.
