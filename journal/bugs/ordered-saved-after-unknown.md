# An ordered write was unknown, and the next one saved

Scripts: `ordered-saved-after-unknown`
State: fixed

A model that checked its record of requests found it, under overload. A program that goes back to the first failure would then double the saved write.

Each verdict was reported at once, whatever was still open before it. TypeScript had the same fault.

A saved write is now reported only after those before it, and is `unknown` if one of them ends so. A write whose successor is saved is in the log, so a `not_yet` for it is passed over and it is sent again.
The tests are in `crates/protocol/tests/client/outcomes.rs` and `sdk/typescript/test/order.test.ts`.

A lost verdict now delays the outcomes behind it.
