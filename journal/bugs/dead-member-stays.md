# A dead member stayed while the lead kept moving

Scripts: `dead-member-stays`
State: fixed

A model that tested the consensus found it. Writers that changed site moved the lead more often than `dead_after`, and a dead member was never replaced.

Each new leader counted silence only from the start of its own term. Now the count starts again only when the member itself has been out of touch with a majority, and a node goes on asking a colleague that owes it an answer while it follows.
A new leader asks for one period before it acts on the older count.

`traps/unfinished.rs` has the script. The cost is one question in each period from a former leader to a silent member.
