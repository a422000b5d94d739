# Every member stores a certified head, and catch-up copies up to it

## The problem

Only handovers' certificates were stored. A namespace on a disk, or in a backup, was a run of valid entries with nothing to show that they had been committed.
One operator could drop a revocation from its copy and win a recovery as the longest. A leader could give a newcomer entries that were never committed, name any members in its offer, or commit a floor that dropped everything.

## What to store

| Option | Verdict |
|---|---|
| A certified digest of all the committee's heads | It would prove absence too. But a copy is only at least as new as its offer, a carve-out must split the digest, and a backup needs a head that `verify` takes |
| The leader restates every changed head once a second | One mechanism, but it adds a flush after every lone write, wakes each namespace twice, and leaves every busy namespace a second of uncovered entries |
| The whole proof and certificate in each namespace's row | About 700 bytes each |
| Heads in groups of 32 that share their hashes | About 100 bytes each when a batch has many. It needs a second form for heads that come singly, from a catch-up or a seed |
| **The batch's own certificate in one counted row, and each head with its own hashes** | Chosen. The log does not change, and a head is an ordinary `Certified<Head>` |

A certificate's row goes when its last head is replaced or forgotten, so the heads pin nothing that grows with time.
Proofs are cut, and a follower's signatures checked, in the index's update, and only for each namespace's latest head there. The core's thread pays for one more root and two map entries for each section.

**Getting certificates to followers.** My first form sent each one with its batch. That broke the script that counts a lone write's messages, and by estimate would have been 4% of a busy link. They now go together every 100 ms, without those that later ones cover.
A lone write still costs one more message to each follower, which [now shares the packet of its commit](lone-writes.md).

**Missed certificates** have one cure, whatever the cause: a change of leader, a restart, a copy, or data of 0.4.0. The member searches its index for entries past their heads, and asks the leader to restate those, 256 every 20 ms.
So an upgraded folder needs no migration. One that only 0.4.0 ever ran has no heads, and all of it counts as uncovered.
A member that [catches up past those batches](bugs/lagging-member-never-gets-head.md) also fetches the heads that the leader has stored.

Two wrong guesses:

- The search began half a second after the miss. With an index that updates more slowly it saw nothing and stopped, in 3 storms of 1,500. It now waits for the update.
- I dropped the heads of a batch that was applied in a later term, since nobody signs it then. But at a planned handover the certificate exists and is on its way, so every handover cost a restatement.

## What it costs

`costs spread 1` and `costs heads 1` write in turn to 200,000 namespaces, so each write replaces a head, which is the worst case. Two runs each, in turn, in the `dev` profile on a host with a load of about 60:

| | Processor time a write | Bytes written beside the entry | Peak memory |
|---|---|---|---|
| Without heads | 23.4, 21.7 µs | 300 | 71, 72 MiB |
| With heads | 28.2, 28.0 µs | 538 | 91, 90 MiB |

That leaves out a follower's check of each batch's certificate. One busy namespace costs one head and one check for each update, four times a second.

Three real nodes with 300,000 idle namespaces, after 40 s of rest, once each: 0.4.0 (a release build) had 40 MiB of its own a node and 0.0005 cores, and this (a `dev` build) 32 MiB and 0.0008 cores, with no writes to the disk.
So heads cost an idle replica no memory that this could show. On disk they take about 330 bytes each in batches of 32, by the size of their rows.

## Catch-up

Each answer says where each namespace's part ends, with the hashes from there to the source's stored head. The member checks the certificate, and that the entries lead from its own tree to that end, before it stores any.
I first meant to put the heads in the list. That makes each listed namespace twenty times as long, though most need nothing, and a retention can pass the listed head before its turn comes. So the list carries only roots, which the member compares wherever it has as many entries.

**Uncovered entries cannot be refused.** The member that is catching up may be the one whose signature a new head needs. Holding the leader's log back to its last certified batch would avoid them, but then `applied` waits for certificates, and 0.4.0's data is uncovered anyway.
So a second voter's root serves, and a voter that hears none takes its leader's word.
One storm in about 5,000 then stalled. A new leader had forgotten that its last batch was committed, the witness had applied it, and so nobody could confirm the witness's entry. A member that may be needed now leaves such namespaces to the log, and to a late witness.

**Heads do not replace the witness.** A head proves what it covers, and not that it is the latest, or that there is no other namespace. A digest would not close that either: a leader can show an old digest with the old state.
Only a second member that has reached the offer's position can, so a newcomer still waits for one. For the same reason these stay:

| Mechanism | Why a head does not replace it |
|---|---|
| The second voter's word on a gap | A head does not say how far a retention has gone |
| The tally of IDs | No head covers trimmed entries' IDs |
| Disputes | They are about committed entries that overtake a deposed leader's tail, which certified ones do too |

**The trim comes before the gap.** A member used to pass a gap, note it on disk, and finish no catch-up until a later entry explained it. One that stopped half way had a copy that nobody could take, and a lone voter believed its source's summary of the policy.
Now the leave comes first: a second voter has dropped as much, or the member has fetched the owners' trims and retentions and checked their signatures and rights. The note, the second listing and the summary are gone.
I wanted to prove those entries by the head's policy hash. But the trim may be the very entry that is not certified yet, and an owner's signature is consent whether or not it was committed.

## Offers

The voters come from the latest certified charter. The offer's configuration must be a certified charter that its position has not outlived, or the one that leaves a joint charter.
A joint configuration that is committed and not yet certified may need this member, and I first let it pass only if the member would approve the move itself, or a witness had it too.
One storm in about 5,000 had neither, so members now keep the joint entry's approvals in a row, and offers carry them. The other two ways remain for a move that 0.4.0 began.
A child's namespaces are left out only if its birth is certified, an unborn child must start on the parent's members, and a witness bounds the log time.

## Floors

| Option | Verdict |
|---|---|
| Reject a batch whose floor is too high | The check needs the index to hold every earlier batch, so it stalls the pipeline, and the batch may be committed already |
| Put a majority's signed answers in the batch | Batches of 0.4.0 have none, and a leader could pass any batch off as one of those |
| **Apply the batch, and drop only what the member's own copy explains** | Chosen. It is the bound that a lone voter already used, and now serves floors from the log and from catch-up alike |

Readers' floor rises at once, so a sound one never falls. The check runs after the next update, and again at each start. It takes back what it cannot explain.

## What a lying leader can still do

These need [more than a bare majority](../docs/security.md), since the leader can do the same through the log, by calling a batch committed.

- Offer a voter a position that no other has reached. The voter then goes on alone, and believes it about uncovered entries and about what is left out.
- Push log time ahead, and so age entries under a retention that is in force.
- Hide from a lone voter that a retention was lifted after that voter's last entry.
- Invent the IDs and policy entries of what is trimmed, or name a child that was never carved out. The member then fails later checks.

The scripts are in `stored_heads.rs`, `false_offers.rs` and `false_floors.rs`.
