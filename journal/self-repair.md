# Each leader repairs its own committee

## The problem
Seventy operators will not accept a master, and a placement service would be one more committee that must be up. But 1,000 leaders that each decide from
their own view can all decide the same wrong thing at once: shed members that are only cut off, or pile onto the one empty node (trap 32).

## Who is dead
| Option | Why not |
|---|---|
| Time since the last message | A leader that was itself frozen or cut off sees everybody as long dead |
| Gossiped membership | A second protocol, with traffic among all nodes, and other operators' word on who is dead |
| **Unanswered questions, counted by the leader** | Built |

Silence adds up only between two questions that this node really sent, and only while a majority of the committee answers. With that replaced by
"no report means dead", the first trap 32 script sheds a member for a restart.

A committee's own members are too few to tell two deaths from a partition. So once one is silent the leader also asks 16 fixed strangers, and if over a quarter
are silent it waits six times as long. It does not wait for ever, because a site that has burnt down looks the same. The second script cuts off a third of 12 nodes:
nothing moves for four times `dead_after`, and all four committees then heal. Without the rule they move during that time.

## Where to go
Asking random nodes for their load would in time link every node to every other. The posted handovers already say how many shared seats each node has, so a
leader plans from those, asks only the nodes in its plan, and acts on their fresh word. A node that is copying four committees gets no fifth.
A fit member is swapped only for fewer flaws, or a node with three seats fewer, so moves come to an end: a property test checks that.

**That test moves one committee at a time, and leaders do not.** In a site with two nodes, one with eight seats and one with none, every leader saw the same gap in the same review. All eight moved, and then
seven moved back: 51 moves where four were needed, and in one simulated run they never stopped. The limit of four copies did not help, since each leader had asked before any copy began.

| Option | Why not |
|---|---|
| The newcomer accepts one seat at a time | A new message, and a refusal in the middle of a move |
| A fixed coin toss | With nine seats against six, half of nine still overshoots |
| **Each period, a committee draws a number up to twice its fullest member's seats, and moves only for a gap at least that large** | Built. On average half the gap moves. The script makes eight moves |

Evening out is slower for it, most of all near the end. Replacing a dead or drained member draws no lot. The figures below are from before this change.

## Wrong guesses
- **"Leave busy committees alone."** The first rule spared any committee with 1,000 writes a second, to protect the auction's p99. Growing from 3 nodes to 100
  under 1,500 writes a second, spread over 300 namespaces, the one committee never split. The 12-node test had too little load to show it.
  Now only a busy *namespace* is spared, found with four counters for each committee.
- **A flush under way as a sign of a slow disk.** With 100 nodes on one busy disk, leaders handed over for that 45 times in 40 s, though no disk was slower than another.
  A disk is now judged by the quickest flush of a period, and must stay slow for two periods. The next run had no such handover.
- **Flush times that were never renewed.** A later run had 40 of them, again on one shared disk. A quiet node kept the figure of its last busy period, so a fresh time could be
  compared with an old one. A script shows that, but the run itself was not traced. Now any quicker flush lowers the figure, and disks are compared only in a committee that keeps
  all its members flushing. [Failure detection](failure-detection.md) has the rule for a flush that hangs.
- **Waiting for the next review.** A leader replaces a member for its new disk only on that node's own word, since its copy of the roster may be the older one.
  It asked every 10 s, and a wiped node took 23 s to regain its seat. The roster's entry now prompts the question: 2.2 s.

## Crowding
Rate alone says nothing: an auction at 40,000 a second on nodes that keep up harms nobody, and a carve-out would cost it a pause. So the trigger is the harm. For 30 s,
one namespace must have most of the node's writes, while most batches that other namespaces wait for are 50 ms later than the committee's quickest, or signature checks
are backed up. The cure comes in two steps, each on fresh evidence: a committee of its own, which moves no data, and then nodes with room. The harm may follow it there, so each
move doubles the wait before the next. Neighbours are seen only in committees that the same node leads.

## Measured
`KEELWAY_FULL_SIZE=1 cargo test -p keelway --test operators grows`: unoptimised build, 14 and then 32 shared cores at a load average near 90, reviews every 0.8 s, `dead_after` 2 s.
300 namespaces each had a writer that paused 200 ms between writes.

| | First run | After the slow-disk fix |
|---|---|---|
| From 1 committee on 3 nodes to 256 on 100 | 17 s | 12 s |
| Seats on a node then | 5 to 9 | 7 to 9 |
| Moves for evenness, in the whole run | 636 | 257 |
| Each founder killed and wiped, until replaced everywhere | 3.4 to 4.3 s | 3.9 to 4.8 s |
| Receipts checked against the logs, through a node that joined last | 30,491 | 38,890 |

Neither run had a violation or a failed write. With the default 10 s reviews, an earlier run had made 246 of the 255 splits after 90 s.

## Versions
The report that answers a leader's question carries the node's version, and each kind of entry names the version that brought it in. There is no version entry
in the log and no network-wide switch: a committee is the only group that must agree. The one kind that uses this is real: `Pin`, which keeps an operator's choice of members.
