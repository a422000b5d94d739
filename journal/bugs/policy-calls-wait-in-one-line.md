# An idle node turns away callers who ask for a small policy

Scripts: `policy-calls-wait-in-one-line`
State: open

A model that tested overload found it, and no release had it. The changelog has HTTP answer `busy` only where it needs a policy of over 176 MiB, and docs/limits.md only once 352 MiB are in use. docs/http.md says "two calls at a time", but one namespace gets one.

The nodes are 50 ms apart, there and back. Thirty callers a second ask one node for `/v1/ns/{id}/policy` of a new namespace. Within 20 s, a sixth of them get 503, and the median wait is over 8 s. With 0.5.0 all get 200, after 0.24 s.

`get` in crates/node/src/http/policy.rs keeps its namespace's turn, and one of the node's two places, while it waits for the committee, however small the policy is. Callers who wait share no answer. So a node serves one call for each round trip and namespace.

From reading, all namespaces together get two for each round trip, and `look_up_era` in feed.rs waits in the same line.
