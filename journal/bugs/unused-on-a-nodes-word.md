# A gateway's word that an ID was unused could cut a writer's order

Scripts: none
State: fixed

The model that fixed [the repeated name](repeated-name-breaks-order.md) noted it. A gateway that called the saved name "17" unused, and kept "18" back, got "19" saved without it.
The same lie made every client answer `refused` for a saved change of several entries, and for a saved closing time that was repeated late.

A client asks about an ID with a write that cannot land. That write expected a number which no log reaches, and the answer to that is `not_yet`, which no committee signs.

It now expects entry 0, which every log has passed. The committee looks for the ID first, and certifies `seq_passed` if it is unused. A writer's questions have random payloads, so that no earlier answer fits. Any other answer only makes the write wait for its turn.

Each question now takes a place in a batch, and counts against the committee's 10,000 refusals a second.
Two processes that write the same names at once, in different orders, can still [cut each other's chains](two-writers-cross-names.md).

The tests are "a gateway that calls a saved name unused…" in `sdk/typescript/test/order.test.ts`, and `test_nothing_is_refused_because_a_gateway_calls_its_id_unused` in `conformance/`.
