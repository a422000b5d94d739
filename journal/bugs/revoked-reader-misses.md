# A revoked reader missed entries from before its revocation

Scripts: `revoked-reader-misses`

State: fixed

The simulator showed it first, and its script was then changed so that the gateway stayed put. A model that checked a record of real processes showed it again: revoked at 9, a live reader got entries to 3.

A gateway that changes members asks for its follows afresh, and the leader judges them by the latest policy. So the entries between the old member's last page and the revocation were never sent, and the client could not ask for them.

When such a follow is refused, the gateway now first reads those entries in its own name, with the reader's token (`gateway/src/arrears.rs`). The leader ends that range before the revocation, and a member gives it only if its entries are under a minute old.
A client's own requests are judged as before. If another follow of the namespace is granted on the connection meanwhile, the refusal goes out first.

Letting any revoked key read up to its revocation would have been simpler. It would break the promise that a reader gets nothing that it asks for afterwards.

`a_reader_that_is_revoked_during_a_change_of_members_gets_every_entry_before` shows it, and two scripts beside it show the limits. `a_revocation_does_not_overtake_the_page_just_before_it` has its first settings back.

The cost is that a node of the roster which holds a revoked key's token can read the last minute before the revocation, which that key could read at the time.

A reader that is behind, and reading ranges, gets a prefix and then the error. That is what the promises need. It could get the rest only by asking after its revocation was acknowledged, and such a request must get nothing.
Nobody can tell its request from that of a thief with the same key, so no fix keeps both. `a_reader_that_is_behind_when_it_is_revoked_gets_a_prefix_and_an_error` holds that line.
A live reader also gets only the error if more than 2 MiB were missed in a change of members, if its connection follows the namespace with several tokens, or if it lost its right in another way than by a revocation of its own grant's key.
