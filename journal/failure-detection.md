# Telling overload from failure

## The problem
T5 wants a frozen leader replaced in 500 ms, and no election in a run that is merely overloaded. From outside, a starved leader and a frozen one look alike.
While 1,200 nodes on one host created namespaces, committees reached term 187. The reports showed only how far terms had risen, so the first step was to count
elections and handovers apart, each with its cause. The nodes keep those counts in `/status`.

Then 60 nodes on two cores showed the storm in under a minute: 60,000 creations, and 10 s at 1,500 writes a second. Terms rose by 290.

| Cause | Count |
|---|---|
| An election, because another member had begun one | 68 |
| A handover, because the leader's flush hung | 59 |
| A handover, to even out the leaders afterwards | 23 |
| An election, because the leader stepped down | 8 |
| An election, because the leader went silent | 1 |
| Terms that elected nobody | 131 |

**My guess had been unanswered pings, and they caused one election.** Leaders handed over when a flush took 500 ms, though every member's did. The handover's own
election needs two flushes in a row, and the voters gave up on it after 40 ms. The simulator then showed worse: with flushes of 400 ms, a committee that lost its leader
saved nothing for a minute.

## What was built
| Rule | Why |
|---|---|
| A node measures how late it is run, and gives others eight times its longest recent stall | It has unread input, and its peers are often starved with it |
| A peer also gets four times its own slowest recent answer | On separate machines only the leader may be slow. It is kept for each peer, so one node cannot make the rest patient with all |
| Each step of an election gets four more stalls or flushes | An election is mostly flushes |
| A member that has voted waits four times as long before it campaigns | It cannot see its candidate's stalls |
| A leader's flush hangs only if the committee has committed without it for 500 ms | Otherwise no other disk is doing better |
| A leader that cannot commit stays for up to 15 s, if a quorum answers | That quorum would be as slow for any leader |
| A leader that has had to step down, or whose predecessor committed nothing, waits twice as long for answers, up to 12 s. One doubling lapses each minute | If it is elected again, the link to its only quorum is slow, and it would step down without end |
| A leader's own doublings do not count once a follower says that the members without a leader could elect one with its vote | Then its quorum is not the only one |
| A member that keeps rejecting one entry denies pre-votes to logs that may hold it, for up to 15 s | No such leader could commit with its vote |
| A gateway leaves its requests with a silent leader until it finds another, or a second has passed | It used to send them all again, to the same overloaded node |

A stall counts as 2 s at most, and its weight halves every 2 s. One under 31 ms changes no verdict on a silent peer, so a healthy network keeps its 325 ms.

## Measured
The same run then raised terms by 1, not 290. To see what each part does: 60 nodes on two cores, 20,000 namespaces, and more writes than they could take
(p99 7 to 10 s). The four runs went side by side on a busy host, once each.

| Rules in force | Rise in terms | Elections | Handovers |
|---|---|---|---|
| All | **0** | 0 | 0 |
| All but the first two | 7 | 4 | 2 |
| All but the one on hung flushes | 6 | 0 | 6 |
| None | 36 | 7 | 6 |

Taking out the first rule alone made no difference in a milder run. It is kept for a pause of the whole host, which a script shows.
With 1,200 nodes, 4 million namespaces were created with no change of leader at all. A run without faults can still show a few handovers, which even out the founding leaders.

Real failures are found as quickly as before. These are the longest waits for a receipt, with 200 nodes and 40,000 bids a second on a quiet host. Each workload ran for 9 s,
once after creating 10,000 namespaces and once just after creating a million.

| | `kill-leader` | `freeze-leader` | `cut-off-leader` |
|---|---|---|---|
| T5 | 100 ms | 500 ms | 500 ms |
| Measured | 62, 64 | 421, 443 | 468, 439 |

## The price
- A leader that freezes while the network is overloaded is replaced late: after up to about 4 s, once the stalls have ended. A killed one's closed connections still count at once.
- The first sudden stall of a leader alone, if it is over 325 ms, is still taken for a failure. T5 leaves no choice.

## Not built
| Option | Why not |
|---|---|
| Answering pings outside the state machine | Any message already counts as life, so only one very long turn makes silence. A node whose core had hung would look alive |
| Voters that refuse a pre-vote while they have a leader | They did already. It does not help when all of them suspect at once |
| A longer fixed time-out | Stalls of seconds would need one that T5 forbids |
| Doubling a follower's time-out after each false suspicion | A late answer says how long to wait, where a count only says that it was too short |

### One kind of ping

Its code is kept as [a patch](one-kind-of-ping.patch), which predates `lead/links.rs`.
Pings, the marks of a link's window and the echoes of a leader's survey are three probes with three estimates of the same round trips. One version joined them: a single ping with a time and a mark, and one record for each peer, whose second shortest trip of the last five to ten minutes was the distance.
It failed three scripts of leader placement, which lengthen the paths after the network has started. The likely cause is that the short trips from before were remembered, as they would be after a real change of route, while a survey starts afresh in each term. It was not kept.

## What the simulator caught
- **Readers stuck on a cut-off gateway.** My first gateway kept a silent leader for ever. Granted follows wait for no answer, so they never timed out. Hence the one second.
- **A deadlock that was there before.** New timing led one seed to cut every node's power just after a move. No directory had the new charter on disk, so a member that had missed the move
  took the newcomers for strangers, while their gates needed its answer. Members now learn handovers from their uncommitted tails.

`crates/sim/tests/traps/strain.rs` has a script for each rule, which fails without it.
