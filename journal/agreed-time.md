# A committee's time is its majority's

## The problem

Log time closes auctions, expires invitations and tokens, and ages entries out. It cannot go back, or a write that was refused as expired could land later (trap 3).
In 0.2.0 the leader stamped its own clock, and followers refused a batch that was over 5 s ahead of theirs. That check had to exempt batches of earlier terms, since Raft may have committed them.
So with one member down, a leader whose clock had jumped a day was refused, was elected again for its longer log, and then passed. Entries with a retention of an hour were dropped, and a lot that was to close in two hours closed for ever.
A jump on a majority passed at once. A member that was 25 s ahead was also given the lead for evenness, and lost it again, 76 times in a minute.

## Options

| Option | Why not |
|---|---|
| Refuse batches of earlier terms too | Such a batch may be committed. A committee whose clocks were once ahead would stop for good (trap 10) |
| Let a follower vote only for a log whose time it accepts | The same: the only electable log may be the one that is ahead |
| Let log time fall back after a jump | "Refused" would no longer be final, even for a namespace that does not exist yet, since its creation can expire |
| Cap how fast log time may rise | After a night without writes, or a day's outage, it must leap, or bids land after the close |
| Put each member's clock in its acknowledgement | It comes after the stamp, and an idle committee has none |
| **Stamp only what a majority's clocks have reached** | Chosen. The wrong time never enters any log, so Raft has nothing to force on anybody |

## The design

- A node tells its time to a peer that talks to it, once in 12 s, with each routine question and answer, and ahead of each vote. So a new leader knows a majority's clocks when it wins, with no further round trip. The cost is for each pair of nodes, not for each committee.
- The leader carries each reading forward by its own monotonic clock. Delay only makes a reading early, and an early time closes nothing too soon.
- The stamp is the majority's time, or else the last stamp carried forward. That loses one part in 1,024, and one in 8 past what a majority's clocks bear out, so a monotonic clock that drifts or [is slewed](bugs/slewed-clock-closes-lot-early.md) cannot ratchet log time ahead.
- A node believes a forward step of over a second only once that very step has lasted 10 minutes. This is what keeps a majority's brief jump out. A step back is believed at once for the stamp, but for as long it leaves the time in doubt.
- The host's uptime, which nobody can set, carries that across a restart of the process: a note in memory holds the time of the boot. It also counts a sleep, which is therefore no jump.
- Nodes remember whose clocks have agreed with their own, and say so. If a member comes back with a clock that has left a steady one behind, the leader stamps by the steady one for 10 minutes. That never settles a doubt, since a steady clock may have drifted.
- The leader also works out the latest that it can be, counting each absent member as the latest that it hears. If a closing time or an expiry lies between that and the stamp, it answers `busy`.
  A time that a majority's wall clocks show is always among the possible ones, believed or not. A token may reach an hour past the latest, so one can be signed that is good at all of them.
  A reader that has its key needs no date at all: it signs [a challenge](bugs/private-reads-wait-for-clocks.md) that the leader has drawn.
- A paused host's clocks all stand still, so its leader carries every reading forward by too little. A write that a time could bar therefore [waits for a majority's clocks](bugs/paused-leader-late-bid.md) to be read after it came. They are [read on its way](closing-time.md).
  Reads do not wait: a member that finds a stamp early tells the time ahead of its signature, and whoever makes the certificate judges the tokens again.
- An early stamp makes an entry look old. So the log [notes each doubt](bugs/slow-clock-drops-fresh-bids.md), and a retention counts the age of its entries from the latest that they can have been written.
- The followers' check stays, against a faulty build. A sound leader with a wrong clock no longer trips it, so it keeps the lead, and balancing has nothing to fight.

## Wrong guesses

- **That the leader should raise its time whenever it hears its members.** A majority that started with wrong clocks, and was put right before any write, still took log time ahead. Now only a stamp moves it.
- **That two clocks of three are enough to start with.** A leader that has just restarted, and has heard only a member that is a day slow, stamped the time of its last batch, and took a bid after the close.
  If any clock that it has heard is over a second ahead of its stamp, a new leader now waits up to 500 ms for the others.

## What each part catches

Seeds 2,010,000 to 2,011,000, judged by true time. All pass with every rule in place.

| Rule left out | Seeds that fail |
|---|---|
| `core.time_needs_a_majority` | 157 |
| `core.jumps_must_last` | 16 |

## What is left

- Time goes ahead with a majority that stays ahead for 10 minutes, or whose hosts all *boot* with clocks ahead while no member that stayed up is heard. That cannot be told from a long outage.
  `status` and `doctor` then fail and name the committee, and retention still goes by the clocks. Once the clocks are right, log time loses an eighth until they have caught up.
- A true step forward that the hosts' uptimes do not show, as after a majority's virtual machines were paused together, cannot be told from a brief wrong jump. For 10 minutes what it would end gets `busy`, and is not yet refused.
  Nothing shows such a pause until most wall clocks have been put right.
- With one member down, another's clock slow, and a leader that has just restarted, stamps are early until the third returns. Writes' own deadlines go by the stamps.
