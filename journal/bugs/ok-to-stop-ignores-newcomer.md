# Two operators were still both told that they may stop

Scripts: `ok-to-stop-ignores-newcomer`, `ok-to-stop-unreached-node`, `ok-to-stop-forgets-notice`, `later-move-undoes-ok-to-stop`
State: fixed, except for a move that begins later

A model that tested the operator's tools found two ways past [the notices](two-told-ok-to-stop.md). Each ended in a committee with no quorum.

**A newcomer.** While a node was copying a seat, its operator and a member's both got a yes. The move ended seconds later, and both stopped. The survey left out learners, so the newcomer was in no committee.
A seat now names the members that its committee is on its way to. Those count as fellows, and a majority of them must remain too.

**A node that its own operator cannot reach,** as behind NAT. It got no notice, on the guess that nobody counts on a node that does not answer, but another asker reached it.
The notice for such a node is now left on its fellows. Each asker needs a quorum without its own nodes, so the two quorums share a node that holds it. A question that fails half way now takes its notices back.
A model that tested this fix restarted one fellow, which left the notice only on the second asker's own node. An asker now reads its own nodes' notices too.

The tests are `a_committee_must_keep_its_quorum_among_the_members_that_it_moves_to` and `a_yes_for_a_node_that_does_not_answer_the_asker_holds_too`.
The cost is that a yes for a node that does not answer lasts the whole minute, since its fellows do not tie the notice to its restart.

A move that begins after two answers can still bring their nodes together. `later-move-undoes-ok-to-stop` shows that by failing.
Leaders could be made to wait for notices, which are now signed. But any operator can leave one for any node, and could then hold up every repair. A node could also decline new seats while its own yes holds, which would not cover one that the asker cannot reach. Neither has been built.
