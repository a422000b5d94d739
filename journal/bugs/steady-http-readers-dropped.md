# HTTP readers that never stalled were disconnected

Scripts: `steady-http-readers-dropped`

State: fixed

A model that tested the fixes found it. Of 300 callers that each read steadily at 2 MB/s, over half were cut off, some before any byte of their answer. 0.3.0 served them all.

The [cure for unread answers](small-reads-pin-batches.md) counted all that a connection held, at once. Most of that is the node's own reading ahead, so some 50 large reads filled the budget with nobody at fault.

What an HTTP connection holds now counts only once its socket has taken nothing for 10 s, and until it takes something again. With 2 s, 91 of 300 event streams were still cut.
`a_client_that_is_taking_its_answer_neither_counts_nor_is_dropped` shows the rule, and the script the whole.

The cost is that callers who keep reading, or who have only just stopped, are bounded only by the limits on connections, as in 0.3.0. Making new reads wait for room would bound those too, and was not built.

The waiver and its test have since been replaced by [one budget](../readers-memory.md), which does make reads wait.
