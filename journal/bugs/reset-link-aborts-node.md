# A reset on a link could abort a node

Scripts: `reset-link-aborts-node`

State: fixed

A model that tested the core found it, once in some 900 lost links, and then repeated it by widening the gap with a breakpoint.

A link's sending loop can be run by any thread. When it failed, its task took the error under one lock and removed the loop under another. A thread that came in between polled what had ended, and panicked.

Both now happen under one lock. `a_thread_that_stands_in_just_as_the_connection_fails_leaves_it_to_its_task` plays that order. It costs nothing.
