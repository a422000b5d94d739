# A reader of many namespaces passed the memory budget

Scripts: `many-lots-pass-budget`
State: fixed

A model that tested the clients found it. A Python reader of 400 lots of photos grew by 565 MiB before anything was consumed, against a budget of 64 MiB.

Every read could fetch one page of unknown size, so that no stalled consumer stops another. And a read that had ended left the budget, though its entries still waited.

A read now stays in the budget until its entries are taken. The reads of one Python list form a group, which has that one page between them, and whose pages are reckoned as large as its recent ones.
A namespace whose committee is down gives its room back. The tests are in `crates/protocol/tests/client/groups.rs`.

A list costs one more round trip for each namespace, and has at most about 340 pages under way. Readers that are opened one by one may each have a consumer of their own, so each can still hold a page,
also under Python's `merge`. In Rust, `Read::group` says that they share one.
