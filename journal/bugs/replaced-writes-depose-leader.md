# A request that is replaced gives back its credit too soon

Scripts: `replaced-writes-depose-leader`, `forger-gets-gateway-quarantined`, `fills-scan-every-follow`
State: fixed

A model that tested floods found them. A stranger sent writes of 1 MB under one tag. Each replaced the last and freed its credit, though its bytes still waited for the link, so the link overflowed and the committee lost its leader. A cancellation or a closed connection freed credit likewise.
In the second script a fill took over the tag of a forgery, and swallowed the leader's word of it. The gateway went on passing writes unchecked, and the leader slowed all its writers.

A request that has left now keeps its credit, its room and its tag until it is answered, its member is given up, or 30 s have passed (`gateway/abandoned.rs`). The next under that tag waits. Fills [travel under the gateway's own tags](fills-outlast-rights.md), and no longer search their connection's follows, which had stopped a node for 38 s.

Giving every request a tag of the gateway's was weighed and left. One proof covers all of a connection's verdicts, so a late verdict would have no tag that its client knows.

The test is `a_write_that_is_replaced_or_cancelled_keeps_its_credit_until_its_answer`. It costs a client that reuses an unanswered tag one round trip.
