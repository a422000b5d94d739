# A node of the roster could ask costly questions without limit

Scripts: none
State: fixed

A model that read the code found it. In the simulator, 20,000 short questions from a node with no seat brought 20,000 answers.

`ChainAfter`, `Describe`, the questions that bring a chain, and a stranger's `Raft` have answers that are larger than they are. `ReaskAll` and `HowAreYou` make a node look at all its replicas. None had a limit.

Each peer now has a budget of 1 MiB of such answers a second, and 16 MiB at once (`core/src/favours.rs`). Past it the questions are dropped, which is safe because their senders ask again.
`ReaskAll` cannot be dropped, since it may stand for a lost end of a reader. But nothing leaves a node between two polls, so it acts once on all that one peer has sent in that time, and likewise for `HowAreYou`.

`traps/floods.rs` shows the budget, and the single answer to `HowAreYou`. `ReaskAll` takes the same path, and a repeat of it has no effect that a script can see.
It costs a node that lacks over 16 MiB of one peer's chains a wait for the rest.
