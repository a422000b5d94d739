# TypeScript left a node that was delivering pages

Scripts: `typescript-leaves-busy-node`
State: fixed

A model that tested the clients found it. With members on links of 10 Mbit/s, a client with 30 large reads left its healthy node every 6 s, and most reads failed as `busy`.

The thin link was behind the gateway, so pings came back at once, and a page that waited its turn looked withheld. [The same fix in Rust](proxy-reads-overflow-node.md) had not been made here.

Time behind pages that were asked for earlier is no longer held against the node. Nor is time behind those of the next second: the first version took a member to answer in order, and its test failed now and then. A page that is turned away does not time out while large ones keep coming.

The test is the second in `sdk/typescript/test/backlog.test.ts`. Only the script shows the pages that are turned away.
