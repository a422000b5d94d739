# HTTP never answered `predecessor_missing`

Scripts: `http-predecessor-missing`

State: fixed

A model that tested the connectors found it. A write whose `after` named an unsaved ID waited out its time-out and got 503 `unknown`, where the manual lists 409.

The node's own client takes that answer to mean that its earlier write is still on its way, and sends again. An HTTP request's client has no earlier write.

It now passes the answer on. `a_write_whose_predecessor_is_not_saved_is_told_so` shows it. A caller who posts a chain over several connections at once can now get 409 for a write that overtook another, and posts it again.
