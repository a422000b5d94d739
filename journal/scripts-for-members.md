# Scripts for members that face gateways

When followers began to serve gateways, 22 of 171 scripts failed, and the 20 scripts about deputies went with their mechanism. This entry says why, what replaced them, and what the replacements found.

## Why the old scripts failed

None of the 22 showed a fault in the node. Nineteen passed without their rules, or failed in other words, and three no longer reached their first expectation.

| Cause | Scripts | Replacement |
|---|---|---|
| The script held up the leader, and a hash had given its gateway another member | Three in `bare.rs`, three in `crowds.rs`, three in `found.rs` | The plan puts the gateway in one member's site. Most run at the leader and again at a follower. Two needed a new order of events, because requests that were apart now share a bundle |
| Credit kept the flood at its gateway, so the leader's queue stayed short | Four, in `backlogs.rs`, `overload.rs` and `urgency.rs` | They run among gateways that ignore credit, as any node may. Their bounds are the same |
| The first credit was less than the limit on large writes | One in `overload.rs` | It has credit for all of them |
| A forwarded request now makes a former leader say so | Trap 30, two in `stalls.rs`, one in `restarts.rs` | They demand an election before any request |
| A gateway needs no link to the leader | One in `newcomers.rs` | It can reach no member but the newcomer |
| A gateway has a write saved that the script meant to lose | One in `catching_up.rs` | It waits until the gateway has given up |
| Without its rule no write is saved at all | Trap 10 | It expects that failure |
| Only a leader takes requests in, so the rule is gone | One in `stalls.rs` | The same story must hold, with the former leader as the gateway's member |

## What became of the scripts about deputies

| The old script's promise | Its heir |
|---|---|
| The leader sends no more for twelve reading nodes | `traffic.rs`: two copies in one site. See below for a site with no follower |
| A gateway's source is in its own site | `members.rs`: no message at all crosses between sites, but among members |
| Readers come off a leader whose link fills, and give way on a thin one | `members.rs`, with the old bounds, and one at 70 ms |
| A dead or frozen source is replaced | `members.rs`, for one that is dead, frozen, cut off, lagging or hung |
| No page overtakes a revocation; a forgotten reader gets nothing | `sources.rs`, on a bare connection, where no client could hide a page |
| A node whose last reader is revoked is sent nothing; a revocation overtakes no page; a source never sends from another term; a gateway is live again after a break | `sources.rs`, with the same bounds. The last three have no rule left to remove |
| Ranges cost the leader only a head; they do not depend on its link to the gateway; they wait for the entries; one that does not come is asked for again | `sources.rs`, with the same bounds or tighter |
| A source that withholds or forges pages, or forges ranges, is replaced | `sources.rs`, with the old bounds, and two that show what a client still does |
| Random faults bring every reader its entries and no more | `sources.rs`: the same 120 seeds, with hung checks and one-sided breaks as well |
| Nodes of the last version are served as before | None. Such nodes are now refused |

## What the new scripts found

| Fault | Cure |
|---|---|
| A follower of three never saw that it lagged behind a slow link from its leader. It waited for a majority's signatures, and one of those was on that link | The leader counts as holding what another member has signed |
| A follower that heard its leader, and was not heard, offered to serve after every batch. Its gateways came back each time | After giving a leader up, it serves under that leader again only once an empty bundle is confirmed |
| A follower whose reads, index or journal hung kept its gateways while it could still check batches | A hung lane counts as lag |
| With round trips that vary by half, the lead changed five times in three seconds, mostly between two members of one site. Each new leader compared the least of three samples | A leader judges itself by the shortest round trip, and a rival by the second shortest. The lead then moved once, and stayed for the 45 s of the script, twice |
| With flushes of 700 ms everywhere, the leader took its link for full and sent its readers away | It sends echoes behind the pages while batches are slow, and sheds readers only if those are slow too |

## Figures

A lone write to a quiet committee costs the same messages between nodes as in 0.2.0, where the same count was taken: 10, 14 and 12 with three members, for a gateway on the leader, on a follower and on another node.
With five members it costs no more than 0.2.0's 20, 24 and 22. Two nodes that have not talked for ten seconds also exchange their clocks, which the count leaves out.

For 2,000 bids in half a second, a leader of three sends and receives 2,604 messages with 15 gateways that write and read, and 2,544 with 75. If writes go straight to it, those are 5,199 and 6,461.
A first draft compared 4 gateways with 32, and got 2,107 and 2,597: four gateways do not send often enough to use up a follower's pace. So the count has a ceiling, and is not flat below it.

## What is weaker than with deputies

The first three have scripts with 0.2.0's bounds, which failed. The first two have since been [cured](leaving-a-member.md), and so has [the third](bugs/readers-hold-up-writes.md).

- **A member that keeps pages or answers back, and still answers pings, is not left.** A client's audit brings the entries, a minute or two later. Deputies were found out by the leader's pulses within 2.5 s.
- **A member that forges pages or ranges is not left.** No application sees a forged entry, but its client blames the gateway, and reads on only through a gateway of another member. Gateways used to check deputies' pages.
- **Pages do not yield to batches on a leader's link.** Readers are sent away once batches wait about 50 ms, where it was 10. On a link that carries only twice the replication, bids then take more than a second.
  With both margins at a tenth of `member_lag`, the script for a wait of 24 ms passes, and the two for the thin link still fail. That was not measured on real machines, so it was not kept.
- **A frozen member holds its readers for a ping's time-out,** and the script allows 350 ms. A frozen deputy was replaced within 200 ms.
- **A site whose only member is the leader gets all its pages from the leader,** up to the fan-out for a public namespace and without limit for a private one. A leader used to send at most three such copies.

These were read and not scripted:

- A committee that takes more than 2 s to certify a batch has its requests sent again, since members then give the batch up.
- All of a lagging member's gateways leave at once. The writes that they hold for want of credit still go to that member.
- A revocation gets no pass at a follower whose link to the leader is full. It goes that way only if its gateway cannot reach the leader.
- A leader's round trips are the shortest of its whole term, so a path that gets longer is not noticed until the next.
