# A move that was called off went on

Scripts: `called-off-move-goes-on`, `follower-misses-held-move`, `called-off-move-returns-with-its-leader`
State: fixed

A model that tested the fixes to moves found it on real processes. `ns move` back to the present members exited 0, and the earlier move then ended all the same. It showed in three ways.

A leader [holds an aim back](new-leader-moves-unpinned.md) until its pin can go with it. It showed the held aim beside the pin of the earlier one, so the command took the move back for done. A change of leader then lost it.
A leader now shows the latest aim that it has taken on, and shows no pin until that aim is applied. The test is `a_move_back_is_shown_as_pinned_only_once_it_outlasts_its_leader`.

A follower knows nothing of a held aim. On its word, the command did not tell the leader at all. It now goes by the leader, and by a follower only once it has told the leader.

An earlier `ns move` that was still running told the next leader of its move again. It no longer does once it has seen its own leader turn to other nodes. `called-off-move-goes-on --replaced` shows that.
Another model that tested this fix found that the command still repeated its move if another leader had called it off, and the lead then came back. Once it has seen its aim in the log, it now takes any other aim further on in the log for a later one, on any node.
It looks every 100 ms, so it can still miss a later move that replaces its own, under another leader, before it has seen its own in the log.

A move back now takes up to 2.5 s to return. A move to the present members needs the leader's settings, like any other, even if they are pinned already.
