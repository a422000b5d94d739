# TypeScript kept a node that froze between a page and its charter

Scripts: none
State: fixed

A model that read [the fix for buried charters](first-pages-bury-their-charter.md) noted it, and tests on real nodes showed it. The client took 23 s to leave such a node. And while a charter did not come, reads with a time-out of 3 s were still open after 15 s.

A page that had come, and waited for its charter, still counted as crossing the link, so the node got the time that 1 MiB takes at 384 kbit/s. No page of any namespace could time out meanwhile.

Such a page is no longer owed. Its query waits as if it had been sent with the question for the charter, so its time stands still only while earlier pages keep coming. Each query's answer counts for that once, since it is unproved.
The node is now left after about a second. One that freezes while other pages are really under way still gets their time, since a browser cannot see part of a message.

The tests are the last two in `sdk/typescript/test/backlog.test.ts`. The Rust client had neither fault, which two tests about charters in `crates/protocol/tests/client/links.rs` now hold.
