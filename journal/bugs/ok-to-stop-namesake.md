# `ok-to-stop` approved an outage in four ways

Scripts: `ok-to-stop-namesake`, `ok-to-stop-many-seats`, `ok-to-stop-only-bridge`, `ok-to-stop-mixed-releases`, `ok-to-stop-silent-leader`
State: fixed

Two models that tested the operator's tools found these. In each, the command exited 0, and after the stop no write was saved. The root is one habit: what the check had not seen, it took for healthy.

| It showed when | Cause | Fix |
|---|---|---|
| A replacement took a retired node's name | The first node of that name was judged | The name stands for both. `ns move` asks for the key, and reports tell the two apart |
| A node had over 2,048 seats | The list was cut in silence, and an unlisted seat counted as present | `/v1/seats` takes `from`, and the commands read every page |
| The leader was the only member that the others could reach | The trial batch shows only the leader's links | The remaining members ping each other on request, and one must reach a quorum |
| The leader ran another release, or did not answer this machine | No word on what a member had stored counted as having stored | A member must be seen to store, and must speak its leader's protocol |

Dialling the peer ports from the operator's machine would have passed the third script, but says nothing of the links between members. Asking with the review's own question was rejected too: its unanswered time counts toward a node's death, so a stranger who asked often could have put off a repair.
Anybody may ask for the pings, so a node sends at most two rounds a second.

The tests are `a_name_that_a_retired_node_shares_stands_for_both` and `the_only_member_that_the_others_reach_may_not_stop` in `crates/keelway/tests/operators/leaving.rs`, and those in `crates/node/tests/survey.rs`.
Asking about a leader costs about 0.3 s more, and up to 5 s more if the answer is no. The console still reads one page from each node.

Two operators who ask at the same moment can still both be told yes. Each answer is true when it is given. Preventing that needs a reservation that the nodes agree on, which a question cannot make.
