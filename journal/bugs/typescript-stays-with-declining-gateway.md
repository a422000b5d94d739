# A TypeScript client stayed with a gateway that ignored a ping and went on declining

Scripts: none
State: fixed

CI found it. In `conformance/test_liars.py::test_a_gateway_that_only_declines_is_left[typescript]`, the client knows one gateway that calls every write `unavailable`, and one honest node. In 5 of 150 runs it never left that gateway, and its write ended `unknown` after 30 s.

In each of those runs a ping had left in one message with the write, and the gateway dropped both. The client sends no ping while one is on its way, and it measured a request's wait only by answered pings. Each decline also ended the silence. So any gateway that ignored one ping and said anything once a second could keep it for ever.

Replies now excuse an unanswered ping only if they prove something, or for as long as their bytes would take on the slowest link that is allowed for. The rest of the time counts as a request's wait. The Rust client, which Python uses, measures that wait by the clock and never had the fault.

The tests are "a node that turns writes away and ignores pings is left" in `sdk/typescript/test/gateways.test.ts`, and the second in `watch.test.ts`. The conformance test is unchanged.

[A later fix](chatty-gateway-keeps-typescript.md) narrowed which proved replies excuse a ping. A gateway that sends 48 kB a second [can still keep the client](flooding-gateway-keeps-typescript.md).
