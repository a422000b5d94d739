# Clients that read nothing held far more memory than was counted

Scripts: `small-reads-pin-batches`, `live-pages-pin-batches`, `http-unread-answers`

State: fixed

A model that tested the connectors found all three. One keyless connection made a node grow by 2 GiB in 3 s, a paused follower kept all that a busy neighbour wrote, and 250 HTTP callers held 1.2 GiB with none dropped.

A page's entries were a slice of a whole batch or extent, which stayed alive while only the slice was counted. And the budget for unread replies saw only sessions' outboxes, and nothing that the HTTP server held.

A page now gets its own copy of its entries where it is made, which also covers the links between nodes. Each HTTP connection has an account in the budget. It is charged for an answer until its last byte is freed, and for the pages that a read has fetched ahead, and it counts [while its caller has stalled](steady-http-readers-dropped.md).
A WebSocket's own copy of a live page is charged once it has waited for 2 s.

The first attempt dropped those who held the most, as before. That dropped a new caller in the middle of its answer, ahead of a hundred that had stalled with slightly less. The order is now by bytes held times how long the client has taken nothing.

`a_page_keeps_nothing_alive_but_its_own_entries` and `http_callers_who_take_no_answer_are_dropped_once_they_hold_too_much` show them. It costs one copy of each page at its member.
A message or a body that a client has sent only in part is still outside the budget.
