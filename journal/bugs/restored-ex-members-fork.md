# Restored former members revived their committee

Scripts: `restored-ex-members-fork`, `two-restores-fork`, `restored-founder-forks`
State: fixed

Models that tested the operator's tools and the consensus found it. A committee moved to other nodes, or grew from one member to three. Its former members were then restored from ordinary backups.
They elected a leader under their old charter, gave a number that another write held, and both receipts verified. No present member's disk was touched.

## The cause

Gated members are a quorum if they are every member, since that is how a committee comes back from a power cut. But "every member" was read from the restored log, and a restore rolls back the tombstones too.
The rule is sound only while each majority of those members has one that has forgotten nothing. The simulator never saw it, because it damaged only a minority that it chose at the start.

## The fix

- **A node can tell that its files are copies.** The file `origin` holds its own birth time and that of the journal's folder, which no copy keeps. It is made afresh at each start and [with each change of members](restore-in-place-forks.md), so a restore in place shows too.
  Change times would catch more, but `chown -R` alters them, and some container platforms run that at every boot.
  Device numbers play no part: a node on overlayfs that was killed, remounted under another number and started without its note went on by itself.
- **The start ID remembers it.** A start on a copy draws a lineage, which later starts inherit. So no restart or reboot makes a copy the original, and each committee forgets the doubt separately, once it has committed a rejoin of that lineage.
- **Every member is no quorum if a majority of them are such copies.** `node confirm-restore` lifts that. Unlike a vouch it lifts no gate, so the committee still needs all its members and elects the longest log.
- **For 3 s after it starts, any gated member counts as a copy.** If it has `join` URLs, the 3 s start when one answers, and it waits a minute at most, since they may be out of date. Meanwhile it asks eight nodes twice a second for later charters. Leaders also tell their committees' former members every 10 s, and twice a second while the link to one is broken.
- **Whoever holds a later charter than its log shows stops leading,** stands for no election, votes for no log that ends before that charter's batch, and tells the other old members.
- A move to fewer members than the namespace or the network asks for is refused.

## What is left

An image of the disk keeps the birth times. Take two histories that are the same up to a moment at which A, B and C are the committee. In the first, all power fails at that moment. In the second, their disks are imaged,
the committee moves to D, E and F, and the images are put back. If D, E, F and every node that knows of the move are out of reach, then A, B and C boot with the same bytes and hear the same messages in both.
So they must act alike. If they go on, the second history forks. If they wait, so does every power cut.

Waiting for all the nodes in their roster would not help, since the present members may have joined after the image. Waiting for an operator would: after any power cut that takes most of a committee, and after each reboot of a network of one,
nothing would be read or written until somebody had run a command on most members, at several operators. The project promises that starting the nodes is enough, so it keeps the wait short and states the limit.
An operator who rolls a disk back can mark it as a copy with one command. The same limit holds for [some backups of data that 0.4.0 never ran on](backup-before-first-start-forks.md), and for retired nodes, which nobody calls.

## The tests

`crates/model` searches three restored former members, two of them, and a lone founder. Without the rule it loses an entry in 8, 8 and 5 steps. `traps/revivals.rs` has a script for each rule above, which fails without it.
A fifth of the simulator's seeds now end by restoring as many nodes as leaves each committee a majority of its present members, and leaving those alone with a client. Without the rule, 5 of the first 4,000 seeds fail. One more is ignored, and shows the case that is left. `operators/restores.rs` and the tests in `origin.rs` use real files.
Two older scripts that restore two of three members now restore images, which is what they did before a node could tell the difference.

## The cost

A committee that needs every member, as after a power cut, goes on 3 s later than it did, or a minute later if its members' `join` URLs are all dead. Restoring a whole network, or moving most of a committee's nodes at once, takes one command on each node.
A leader dials a former member that is down until that node is retired.
