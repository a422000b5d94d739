# A member that half served was never left

Scripts: none
State: fixed

A model that read the code found it, and simulator scripts then showed it. A member that answered writes and dropped reads kept its gateways for ever, and so did one that did the reverse, or trickled pages.

A gateway looked only for silence: any answer cleared its doubt about a route, and any page renewed a source's grace.

A route now watches one write and one query (`gateway/src/canaries.rs`). A member that has left one unanswered for 3 s, and answers a request that was sent 1.5 s later, is left for a minute. A slow link keeps its order, so it convicts nobody.
A source that has not reached a witness's report after 5 s is left too. A gateway's own thin link looks the same, so that happens at most once a minute.

The first version stopped watching a request when its client gave it up, which clients do after 2 s, so it never fired. The second blamed a parent's member for a request that the gateway had itself moved to a child. Random runs showed that.

`traps/half_served.rs` shows all three. It costs a needless move when a leader keeps one namespace's request for over 3 s while it serves others.
A member that drops a single request among many is not found, and the client asks again.
