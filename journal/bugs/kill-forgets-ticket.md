# Tickets were in no log, and any operator's replaced any other's

Scripts: `kill-forgets-ticket`, `old-ticket-stops-bids-after-failover`, `any-operator-stops-any-app`, `removed-operators-tickets-live`, `slow-leader-drops-tickets`, `rivals-ticket-comes-first`, `rival-stops-app-after-upgrade`
State: fixed

Models that tested rights and the operator's tools found these. A kill removed an app's quota. A member that had been away brought back an old ticket when it came to lead, and stopped all the app's bids.
Any operator could stop any app with a ticket for one byte. A removed operator's tickets went on creating namespaces, and a leader with a slow clock answered fresh tickets with `no_ticket`.

A leader sent a ticket to its members once, beside a batch, and each kept it only in its index. A node kept one ticket for each app, checked its issuer only when it first saw it, and held its date against its own clock.

A leader now puts an app's tickets in the first batch of its term that concerns the app, and again when they change. A member that catches up copies the tickets that its source has taken since it last asked.

A node keeps the latest ticket from each operator, and a write passes if any allows it. A creation needs one whose operator is still in the roster. The app's first ticket goes on limiting its existing namespaces after its operator's removal,
because they would otherwise have no limit, or one that a rival had chosen. A ticket counts as dated too far ahead only if every clock that the node knows says so.

A model that tested this fix showed a rival's ticket to nodes that had none for the app, where it became the only or the first one. Such a ticket now waits in memory, and limits nothing until the app itself signs a creation.

The costs are one more round trip in each catch-up on a network with tickets, and that an operator can no longer lower a limit that another has given.

The tests are in `crates/sim/tests/traps/tickets.rs`.

## Tickets that 0.3.0 left behind

0.3.0 did not carry tickets along when a committee moved, so such an app had no limit under a leader that lacked its ticket. No log says which operator let the app in.
Taking whatever ticket a node was shown let a rival stop the app, and so would one former member's word.

A leader that has a write of such an app now asks the committee's present and former members (`core/admission/recall.rs`). It takes the tickets of the latest charter in which most members hold one, and the largest counts.
It takes none while a later charter has not answered, since an old, smaller ticket would stop an app that has a newer one. A model that read this fix saw that a member with a new disk must count as silent (`new_disks_do_not_bring_back_an_older_ticket`).

The app's first write under such a leader gets `busy` for a round trip, or for half a second if too few answer. If most of those members are gone for good, the ticket is nowhere but with the app, which has no limit until it repeats a creation.
`an_app_whose_committee_moved_under_0_3_0_keeps_its_quota` and `one_members_ticket_does_not_stand_in_for_a_lost_one` fail without their rules.
