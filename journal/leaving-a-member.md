# Leaving a member that says it serves

## The problem

A gateway takes its answers and pages from one member. It left that member only if the member went silent or said that it lagged.
Four scripts in `traps/sources.rs` showed what that allows. A member that answers pings and offers to serve could keep answers or pages back, or forge pages, for ever.
No application saw a false entry, but clients blamed their honest gateways, and one member could starve the readers of its site.

Silence alone cannot convict a member. The namespace may be quiet, or the whole committee slow, and then moving and sending again makes things worse.
So each rule below rests on evidence from a second member, or on a failed check.

## Pages kept back

| Option | Why not, or why |
|---|---|
| The leader's certified pulses, as in 0.2.0 | The leader no longer knows the gateways, and a pulse from the leader says nothing when the leader is the source. A pulse from the source itself proves nothing |
| The gateway polls another member for a head | Each poll costs a batch, and quiet follows would pay for ever |
| **A second member, the witness, reports committed sizes** | A quiet namespace costs one message when it is first followed. Busy ones cost each gateway one message for all of them, twice a second |

The report has no certificate, since a follower makes one only for a batch that its own gateways wait for. So a witness can lie.
It is drawn at random for each source, and so a lie costs one move, after which the liar is unlikely to be the witness again.
A source is left if it is behind a report and then brings nothing for a second. One that trickles cannot be told from a gateway with a thin link, so it is [left at most once a minute](bugs/half-serving-member-stays.md).

## Answers kept back

A route that has had no answer for 1.5 s sends one query to another member. A leader turns away writes that have waited that long, so by the time that query is answered, an honest member has something to say too.
If it says nothing for 250 ms more, it is left, and its requests are sent again. A slow committee answers the earlier request first, so nothing moves.

The first version probed with an ordinary query. With flushes of 1.5 s on every disk, `a_leader_stays_when_no_other_disk_is_quicker` then failed: the probes' batches kept the disks busy, and the leader handed over.
A member now ignores a probe while its own flushes or stalls are long.

## Forged pages

A check of every page would hash each entry once more at each gateway, on the core's thread: 40,000 entries a second in the headline load.
Checking after a page is passed on costs the same, and the client has hung up by then. So pages are checked before they are passed on, up to 1 MiB a second, with each page counted as 16 KiB more for its signatures.
That is every page of a quiet namespace, and by arithmetic about one in ten at 250 pages of 33 KB a second. Past the budget one page in 64 is drawn, so that a member cannot spend the budget and then forge safely.
The cost was not measured on real machines.

## Pages on a thin leader link: tried, not kept

Three scripts in `traps/members.rs` demand that pages yield to batches, and were ignored until [a window cured them](bugs/readers-hold-up-writes.md).
A leader with a full link that sends only heads passes the one in which gateways can move. With both margins at a tenth of `member_lag`, the script for a wait of 24 ms passes too.
The one in which gateways cannot move fails either way, presumably because readers fetch the same bytes as ranges, which would need a budget of their own.
Both changes act during a spike, and the first turns each page into range reads, which cost batches. They need a measurement on real machines first.

## What remains

- Under heavy load a forged page usually reaches clients before one is sampled. They reject it and reconnect.
- A member that is left is tried again after a minute, and can cost its gateways up to 2 s each time.

These rules make up for other missing rules after a second or two. So `needs` removes them too, in the run that must fail.
