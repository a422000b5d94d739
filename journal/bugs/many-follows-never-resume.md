# A client with very many follows never resumed

Scripts: `many-follows-never-resume`, `dead-committee-holds-up-list`
State: fixed

A model that tested the connectors found it. After one lost connection, a reader of 60,000 namespaces asked for them all at once. The grants overflowed the node's buffer, the node dropped the client, and it began again.

A client now has at most 2,048 of its reads' queries unanswered, and TypeScript as many follows. One that waits its turn does not time out while the node is answering.

Python had opened a list 256 at a time and in order, so a committee that was down cost a time-out for each 256, as a model that tested the clients found. It now opens them all together, which costs one.
The reader is still returned only when every namespace has started or failed, since a follow must see all that is written after the call. With `wait`, it waits for them all.

The tests are in `crates/protocol/tests/client/blame.rs`, `sdk/typescript/test/patience.test.ts` and `sdk/python/tests/test_many.py`.
