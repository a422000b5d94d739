# After a cut of 10 s, nothing moved for 6 s more

Scripts: `healed-site-returns-slowly`
State: fixed in part

A model that tested 0.6.0 cut one site off in silence. Its readers were level only 8 to 20 s after the heal on one host, and 13 to 23 s at full size.

The first cause was the kernel's back-off. No link had ended, so each connection waited for its next retransmission, whose gap had doubled to 7.4 s.
A [braid](../braids.md) whose connections are stuck now keeps dialling, and goes on over the first that gets through. The link does not end, so no election starts.
In the script the site saved again 0.9 s after the heal, and its readers were level at 2.0 s. `a_braid_that_is_cut_keeps_asking_for_a_strand_and_goes_on_as_that_gets_through` covers the rule.

The second cause was that the site's members offered to serve as soon as they heard their leader. Their gateways' whole backlog then went through members that could answer nothing for seconds. After 2 s those dropped it, and it was all sent again.
A follower now begins to serve only once it has checked all but 16 of the batches that its leader says are committed. After a cut it first hears what was sent long ago, so one that has had no leader for a second asks its new leader first, and the answer comes behind all that.
`a_member_that_returns_from_a_cut_serves_nobody_until_it_is_level` covers both rules. With 12 nodes at 20,000 bids a second on a crowded host, gateways sent 108,000 requests again after a heal, and 14 with the rules. The run before also had leaders that handed over for their pauses, which may account for some.
The cost is one round trip before a member serves after a long time without a leader, and that a healed site's load lies on the other sites' members until its own are level.

A dial that began during a cut waited for the kernel's doubling gaps too. A fresh dial now joins it every 2 s.

## At full size

On 15 machines with 1,200 nodes and 40,000 bids a second, each site in turn was cut off for 10 s. Each row is one run, in seconds, and other changes lie between the rows.

| | Its writers are level after | Its readers | The longest wait of a bid elsewhere |
|---|---|---|---|
| 0.6.0 | | 13 to 23 | 8 |
| Braids that dial every 2 s | 5 to 9 | 8.5, 10 and over 15 | 3.4 |
| **Dials every 250 ms, and members that serve once level** | **2, 1.7 and 2.7** | **3.5, 5.5 and 4.9** | **0.9, 0.9 and 1.6** |

The aim was 5 s for readers and 1.5 s elsewhere, and one heal missed each. A reader elsewhere once waited 3.1 s.

## What is left

In the simulator, with 8 MB/s, links of 200 MB/s and no cost for signatures, a healed site's writers were level after 1.75 s and its five readers after 3.0 s. No bid elsewhere waited over 0.7 s. So eight fills at a time are not what holds a reader back, and they are unchanged.
On 15 machines, before these rules, a late reader passed through the log at about ten times the live rate. It was late because it began late.

A site's 400,000 missed bids are 80 MB for each of its members, which check every signature, and again for each gateway that has a reader, since those that are behind share no relay. One member that served all the late readers sent 213 MB/s.
The writers' backlog still comes at once, and shares the leader's [credit](../credit.md) with fresh bids. The script's `--full` was not passed on a crowded host.
