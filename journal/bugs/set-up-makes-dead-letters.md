# The first rule for sinks' failures made dead letters of good orders

Scripts: `broken-trigger-makes-dead-letters`, `locked-table-makes-dead-letter`, `one-bad-backend-makes-dead-letters`, `slow-sink-makes-proxy-dead-letter`, `statement-timeout-ends-follower`, `second-fault-makes-dead-letters`, `widened-partitions-make-dead-letters`, `missing-partition-makes-dead-letters`, `one-backend-of-four-makes-dead-letters`, `empty-probe-stops-all-lots`
State: fixed

A model that tested [the fixes to workers](one-order-ends-every-postgres-worker.md) found these before their release. A trigger with no `return`, a lock under a `statement_timeout`, a relay's expired token, and a proxy's caller that waited past its lease each made letters of good orders. One time-out also ended a worker of a single namespace.

Each took too little for proof against an entry: an error that a list lacked, an empty request that passed, or a silence.

[The rule](../whose-fault.md) now needs the sink to take other data between two failures, and a time-out makes no letter at all. The proxy counts no deaths. The cost is that an unusual bad order holds up its namespace until other data passes, and a slow one until its place is moved.

A second model then found five more ways, which the same page lists among its wrong guesses. Since then a trial that fails alike voids a proof, and a webhook's unusual answer only holds up its namespace.

The tests are `test_a_fault_of_the_set_up_makes_no_letter` and the two tests of time-outs in `examples/settle/test_blame.py`, and `an_unusual_answer_holds_up_one_lot_unless_an_empty_body_gets_it_too`.
