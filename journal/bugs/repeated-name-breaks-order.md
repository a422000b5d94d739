# A repeated name let an ordered write pass an earlier one

Scripts: `repeated-name-breaks-order`, `named-list-repeat-times-out`, `recovered-named-writes-expire`
State: fixed

A model that tested the clients found it. A TypeScript writer was given orders 17, 18, 17 again and 19. Order 18 expired, and 19 was saved.

Each write waits for the ID before it. The name "order 17" was long saved, so nothing tied 19 to 18.

A write behind a name now goes ahead of its turn only if that name is unused. The writer knows the names that it has open, and asks the committee about the rest, with an empty write that cannot land.
Any other write waits until it is the first open one. The outbox notes each write's writer, so that recovered writes keep the same rule. A conflict no longer lets later writes land either.

A model that tested the fixes found that a list of saved names then went one write to a round trip, and timed out. A write whose own name is taken cannot land, so it now goes ahead too.
Recovered writes did the same if the new client lacked their key, so each write's question is now stored in front of it.

The tests are in `sdk/typescript/test/order.test.ts`.

A pipelined named write costs a second signature and a second round trip. Never sending ahead of a name would have needed no question, but allows two writes for each round trip, and the rest of a window would expire.
That a name was unused was at first [a node's word](unused-on-a-nodes-word.md).
