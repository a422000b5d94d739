# A recovery revives a removed operator's ticket, and lifts the app's quota

Scripts: `recovery-revives-removed-operators-ticket`
State: fixed

A model that tested the operator's tools found it. docs/limits.md promises that a removed operator's tickets go on counting only if they were the app's first, and that a ticket's limits hold on every member.

An app's first ticket allows 200 KB. A second operator gives it 10 GiB and is removed, and the app is rightly stopped at 190 KB. After a recovery that keeps the removal, all of a further megabyte is saved. It showed in 2 of 2 runs. Nothing more was saved when the removed operator's key sorted higher.

`Standing::limits` in crates/core/src/member/admission/tickets.rs knows the first ticket only by its place in a list. `Backups::tickets` in crates/recover/src/plan/merge.rs sorts them by operator's key, and members on new disks keep them in that order.

From reading, the reverse happens too: an app whose first and larger ticket came from a removed operator loses it, and is stopped. Look also at `recall.rs` and `adopt_tickets`, which sort by size.

**The fix.** A seed keeps the tickets in the order of the oldest backup. The test is `an_apps_first_ticket_stays_its_first`. `recall.rs` and `adopt_tickets` were not examined.
