# A caller with no key could make `ok-to-stop` refuse

Scripts: `stranger-bars-ok-to-stop`
State: fixed

A model that listed the known faults found it. After one `POST /v1/stopping` to a member's client port, `ok-to-stop` for another member exited 5, with every node up.

[The notice](two-told-ok-to-stop.md) needed no signature. A node now takes one only from an operator in its roster, or from a node that has not retired. The signature covers the network, the node that is told, the notice and that node's own time, and is good for five minutes.
It travels as a bearer's token, which nodes of 0.5.0 ignore. The command finds a key by itself: any operator's key in its home, or else the key of a node on that machine.

Letting callers without a key keep notices that only bind each other was weighed. Such a caller and an operator could then both be told yes.

The tests are `a_stranger_keeps_nobody_from_stopping` and `a_token_is_good_for_one_notice_at_one_node_for_a_while`. The cost is that a caller with neither key is still told no, but gets an error in place of a yes.

A flood of unsigned calls can still [slow `recover plan`](stranger-slows-a-plan.md). That is a matter of a shared budget, and leaves no state behind.
