# One committee behind a thin link held up the proxy's reads of all others

Scripts: `thin-committee-holds-up-proxy`
State: fixed

A model that tested the clients found it, and no release had it. Namespaces are isolated, so one that is slow should not hold up another.

24 callers of a proxy page through a namespace whose committee has a link of 10 Mbit/s. None of them stalls. A read of three small entries in another committee then takes over 30 s. Under 0.5.0 it takes 2 to 4 s.

All of the proxy's reads are in one group, which now has [a window](backlog-buries-workers-lease.md) in `crates/protocol/src/groups.rs`. From reading, heavy pages that come late shrink it for every namespace, though the client's own link is fast, and the small read waits its turn behind the others.

The proxy's reads have many consumers, so their group now shares only the budget, as under 0.5.0. A window for each committee was rejected, since a worker on a thin link would again ask for a page of every lot. The test is `late_pages_hold_up_only_reads_of_the_same_consumer`.
