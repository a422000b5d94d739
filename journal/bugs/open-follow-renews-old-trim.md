# A program that trims what its follow gave it drops a new era's writes

Scripts: `open-follow-renews-old-trim`
State: fixed

A model that tested the clients found it. docs/clients.md promises that a trim is `other_era` if it would reach another era's entries, and asks for `era` only in a new client.

An archiver in Python or TypeScript follows a namespace, and trims each entry once it has stored it. While it is busy with entry 11, a recovery loses five entries, and new writes are saved at 8 to 13. Its trim below 12 is saved, and drops 8 to 11. It has had no entry, receipt or error from the new era. If its read does not follow, those writes stay.

The follow connects again in the background, and `view.witness` takes the new era's head, in `crates/protocol/src/reads.rs` and `sdk/typescript/src/queries.ts`. The trim is signed for that view's era, while the `diverged` error still waits for the loop to ask. A trim after that error is saved too. The command line does not count a read that diverged as a sight of the era. Rust shares Python's code.

A sight of an era no longer counts for all its numbers, but [only for those that were given](stored-number-trims-new-era.md). The test is `a_new_client_that_has_met_the_new_era_still_holds_back_a_stored_number`, which failed without the fix.
