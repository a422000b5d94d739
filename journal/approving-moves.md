# Approving moves

## The problem

In 0.4.0 a member took any configuration that its leader appended, and signed the handover. With its own admin token and a key that owned nothing, the leader's operator could move a namespace to its own three nodes (`operator-takes-namespace`).
The other members then erased their copies. A changed leader could seat itself alone with one append.

## The options

| Option | Why not |
|---|---|
| Check the move where the command arrives | It stops only an unchanged program, and the operator owns the program |
| Each member withholds its signature on a charter that it dislikes | The joint entry is in force by then and cannot be withdrawn, so one disagreement stops the committee for good |
| Each member judges the joint entry as it arrives | Members' rosters and their counts of silence differ. If A and B take an entry that C refuses, and B dies, a live majority is stuck. `a_member_that_would_not_approve_follows_a_move_that_the_others_did` is that story |
| Approvals in an earlier batch | A member must remember them across restarts and catch-up, which takes a new field in the stored committee state |
| Approvals as an op of a batch in the joint entry | A batch has a time, and the joint entry would have had to go through the leader's stamping |
| **Approvals as the joint entry's body** | Chosen. Raft's own entries had an empty body, so nothing stored changes its meaning |

The leader asks for approvals while the newcomers catch up, so they add one round trip at most. A member checks them before Raft sees the append, and not in the later check of batches.
That check believes the leader's commit index, and stops the node rather than cut a committed entry. The same place checks that no other entry changes the voters.

## What a member approves

The first rule was that no operator holds more than the larger of its present seats and its even share. Writing the table in `roster/shares.rs` showed three holes.

- Shrinking five seats to three turns an operator's two into a majority, with no seat gained.
- With two operators the even share of three seats is two, so either could take the majority from the other at will.
- With seven seats and few spare nodes, it refused a repair that gave nobody a majority.

So a majority is gained only for want of other operators' nodes, and a seat past the share is allowed for the same want. The first wording of that [had more holes](bugs/two-moves-take-every-seat.md).
A node is usable until the member itself has counted it silent for `dead_after`, or heard that it is full. The leader's word is not enough, and nor is a node that is only restarting.
Going by the roster alone would be stricter, but a network of three operators could then never repair the loss of one.

The planner holds each plan against the same function, and plans again with a seat fewer for the operator that would gain. A move that can no longer be approved is called off.

## Consent

An exception is signed over the committee, its generation and the new nodes, by as many owners or stewards as their policy asks for. The generation makes it good for one move, with no clock.
A setting in the namespace's policy would have been auditable, but would stay in force, and could not serve the stewards or a shared committee.
Members keep consents in memory only. If they all restart before the move begins, it is called off, and the command can be repeated.

## What went wrong

A shrink needs the namespace's policy, so the judgement wakes the namespace and says "busy". The next review came ten seconds later, when it was asleep again, and the committee never shrank. An existing script caught that. A busy judgement now brings the next review forward.

The first planner called a move off whenever a further plan was refused. With two drained members and one acceptable spare, it aimed at that spare, was refused the second, called off the first, and began again, 50 times a second. A storm found it. Now only a move that is itself refused, or whose newcomer must go, is called off.

A member left its leader over a malformed configuration too, which Raft had always just dropped. With several lying members, two storms in 100,000 then held election after election. Such an append goes on to Raft again.

## What is left

A joint entry of 0.4.0 has no approvals. A member takes it if its charter is certified, or if it would approve the move itself. One that is neither waits until a majority that holds it is running, since a lone leader's word for it looks exactly like the attack.
A lying leader can still stall or fork its committee, and can make its own operator's nodes learners.
