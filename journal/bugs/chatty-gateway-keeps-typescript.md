# A gateway that passed on entries kept a TypeScript client whose write it swallowed

Scripts: `chatty-gateway-keeps-typescript`
State: fixed

A model that tested the clients found it. A gateway swallowed a write and all pings, and passed on five small live entries a second. The write ended `unknown` after 30 s, though the client knew an honest node.

[Any proved reply excused an unanswered ping](typescript-stays-with-declining-gateway.md), since a ping may wait behind many requests.

Now only the answer to a request that went before the ping does. Live entries and later answers count only for the time that their bytes would take on the slowest link that is allowed for. The script's write is saved after 8 s.

On a link below 384 kbit/s that live entries fill, a client with a waiting request may now change nodes. [A gateway that sends more than that](flooding-gateway-keeps-typescript.md) still keeps the client.

The tests are "a node that ignores a write and pings is left, though it sends live entries" and the next in `sdk/typescript/test/gateways.test.ts`.
