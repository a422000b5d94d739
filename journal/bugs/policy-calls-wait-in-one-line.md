# An idle node turns away callers who ask for a small policy

Scripts: `policy-calls-wait-in-one-line`
State: fixed

A model that tested overload found it, and no release had it.

The nodes are 50 ms apart, there and back. Thirty callers a second ask one node for `/v1/ns/{id}/policy` of a new namespace. Within 20 s, a sixth of them get 503, and the median wait is over 8 s. With 0.5.0 all get 200, after 0.24 s.

A call kept its namespace's turn, and one of the node's two places, while it waited for the committee. Callers who waited shared no answer. So a node served one call for each round trip and namespace.

Now those who wait share the next replay, and a policy of one page takes no place. The median wait is 0.23 s. `a_crowd_is_shown_a_policy_of_200_mb` has 100 callers of one policy, but only the script has the distance.
