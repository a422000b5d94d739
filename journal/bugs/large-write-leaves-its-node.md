# TypeScript left a healthy node just after a large write had crossed a slow link

Scripts: none
State: fixed

A model that repeated the tests on a loaded host found it: "at 2 Mbit/s, one write of 1 MiB is sent once" failed now and then. The client left its node for keeping a request waiting, and sent the write again.

A request's wait counts from the answer to the first ping that was sent after it. A ping also goes ahead of each large write, but the write was stamped as sent just before that ping.
So the whole crossing counted as a wait, whenever the receipt took a quarter of a second more and another ping came back first.

The write is now stamped after that ping. It costs nothing. The Rust client goes by the bytes that it has sent, and not by pings.

The test is "the time that a large write takes to cross is not held against the node" in `sdk/typescript/test/links.test.ts`.
