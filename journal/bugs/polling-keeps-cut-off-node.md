# A TypeScript client that polled one lot waited for ever for another

Scripts: `polling-keeps-cut-off-node`
State: fixed

A model that tested [the fix for busy nodes](typescript-leaves-busy-node.md) found it. A client read one small lot twice a second. Its read of another lot, whose committee its node could not reach, neither moved to the second node nor timed out.

Time behind the client's own pages is not held against a node or a read. Each retry after `unavailable` counted as newly sent, and so seemed to wait behind the last poll. The endless time-out was older, and that fix added the endless patience with the node.

A page now excuses only a query that was sent before it came. Once a node says `unavailable`, no page excuses that node, and the read ends at the first such answer past the time that it had then. The Rust client did not have the bug.

The tests are the last two in `sdk/typescript/test/backlog.test.ts`. A read beside other reads can end later than its time-out, by as long as a node holds a request before it declines, which was 6 s in the script.
