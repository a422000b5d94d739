# Two operators who asked `ok-to-stop` at once were both told yes

Scripts: none
State: fixed

The project's own review of the health checks found it. Each of two operators asked about a different member of a committee of three. Both were told yes, and the committee lost its majority when both stopped.

An answer reserved nothing. Now an asker whose answer would be yes first leaves a notice on its own nodes, and then asks their fellow members for theirs. It judges again without every member that holds a notice, has stopped answering, or has restarted since the survey.
Of two askers, at least one sees the other. One that is refused takes its notice back and tries again after a random pause, so that two who see each other are seldom both refused.

The notice is kept by the node that is to stop, and not by a leader, since leaders change just when nodes are stopped. It is in memory, so it ends with the restart, and a rolling upgrade never waits for it. Otherwise it lapses after a minute.

The tests are `two_operators_who_ask_at_once_are_not_both_told_yes` and `a_yes_holds_until_that_node_has_restarted`.

The cost is that a question is no longer free of effects: a monitor that asks about each node in turn gets a no from the second on. And since the command has never needed a key, a stranger who reaches a client port can turn the answers about that node's fellows into a no, though never into a yes.
