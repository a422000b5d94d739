# A new client's first pages buried the charter that they needed

Scripts: `first-pages-bury-their-charter`, `python-pages-bury-their-charter`
State: fixed

A model that tested the clients found it. At 8 Mbit/s a new TypeScript client read nothing of 16 lots whose committee had changed, and called its node a liar. All 30 reads of a Python client timed out. Sixteen large writes at once ended `unknown`.

The first reply needs a charter, and the question or its answer waits behind all else that the client has asked for. Nothing is proved meanwhile. TypeScript gave that 10 s, and Rust left the node as stalled after 2 s. Both dropped the pages, and began again in the same order.

Rust now sends a ping behind the question. Until that is back, for at most five minutes, the node is not stalled and no page times out. A node gets that once more only after it has proved something.
TypeScript already judges a stall by pings. It now gives the charter five minutes, and [a page's time does not run](charter-wait-keeps-frozen-node.md) while those in front of its charter keep coming.

The first entries still come only once the backlog has crossed. Asking for the charter first would avoid that, but costs a query for each namespace, and does not help when a committee changes in mid-stream.

The tests are `a_charter_that_waits_behind_the_clients_own_pages_costs_no_connection`, `a_node_that_keeps_naming_unknown_committees_is_left`, and the first in `sdk/typescript/test/backlog.test.ts`.
