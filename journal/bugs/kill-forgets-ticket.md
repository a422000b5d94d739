# Tickets were in no log, and any operator's replaced any other's

Scripts: `kill-forgets-ticket`, `old-ticket-stops-bids-after-failover`, `any-operator-stops-any-app`, `removed-operators-tickets-live`, `slow-leader-drops-tickets`, `rivals-ticket-comes-first`, `rival-stops-app-after-upgrade`
State: open for lack of time

Models that tested rights and the operator's tools found these. A kill removed an app's quota. A member that had been away brought back an old ticket when it came to lead, and stopped all the app's bids.
Any operator could stop any app with a ticket for one byte. A removed operator's tickets went on creating namespaces, and a leader with a slow clock answered fresh tickets with `no_ticket`.

A leader sent a ticket to its members once, beside a batch, and each kept it only in its index. A node kept one ticket for each app, checked its issuer only when it first saw it, and held its date against its own clock.

A leader now puts an app's tickets in the first batch of its term that concerns the app, and again when they change. A member that catches up copies the tickets that its source has taken since it last asked.

A node keeps the latest ticket from each operator, and a write passes if any allows it. A creation needs one whose operator is still in the roster. The app's first ticket goes on limiting its existing namespaces after its operator's removal,
because they would otherwise have no limit, or one that a rival had chosen. A ticket counts as dated too far ahead only if every clock that the node knows says so.

A model that tested this fix showed a rival's ticket to nodes that had none for the app, where it became the only or the first one. Such a ticket now waits in memory, and limits nothing until the app itself signs a creation.

The costs are one more round trip in each catch-up on a network with tickets, and that an operator can no longer lower a limit that another has given.

The tests are in `crates/sim/tests/traps/tickets.rs`.

## What cannot be cured

This is argued, and no cure was tried in code.

0.3.0 did not carry tickets along when a committee moved. Such an app has no limit under a leader that lacks its ticket, until it repeats a creation (`an_app_whose_committee_moved_under_0_3_0_keeps_its_quota`).
No log says which operator let the app in. The first fix took whatever ticket a node was shown, and that let a rival stop the app. Asking former members would give each of them the same power.
