# A paused TypeScript client made a spare dial for each slow answer

Scripts: none
State: fixed

The test "a round trip that grows to 2 s costs no connection" failed once on a loaded machine. On one core beside two to five busy loops it failed in 8 of 14 runs, and the times of its dials showed two causes.

- Time in which the program is paused counts toward a node's silence, but not toward the measured round trip. So a slow answer that fell in pauses caused a dial, taught the client nothing, and the next caused another. A ping that is answered after its limit now counts as at least that limit.
- The test's relay runs in the same program as eight other tests, whose signing blocked it. Its round trip of 2 s took up to 20 s, and the client was right to dial again. The test now runs after the others, with the same steps and limits.

It then passed 14 of 14 such runs. The first cause's test is in `sdk/typescript/test/watch.test.ts`.
In one of those runs, "a node that froze before a read is not given the time that a page may take" failed. [That has its own causes](stale-reply-keeps-frozen-node.md).
