# One bidder's payload ended every PostgreSQL worker

Scripts: `one-order-ends-every-postgres-worker`, `duplicate-order-ends-postgres-workers`
State: fixed

A model that tested 0.6.0 found it. JSON that was 30,000 levels deep, or a customer that a trigger's `SELECT INTO STRICT` did not find, ended each worker that took the share over, despite `--dead-letter`. So did a repeated order ID.

A list named the errors that a row can cause, and any other ended the worker. A unique violation was sorted by the error's detail, which quotes the writer's value and is left out for a role that may not read it.

Now a list names the outages, and any other error halves the batch, by [one rule](../whose-fault.md) for all sinks. A webhook had the same mistake: a firewall's 403 for one payload ended every worker. A unique violation is sorted by the index that the error names, which the worker looks up in the catalog.

A bad order costs one more statement, with no rows, for each try by itself. A good batch costs nothing more.

The tests are in `examples/settle/test_blame.py`, and `an_unusual_answer_holds_up_one_lot_unless_an_empty_body_gets_it_too` in the command line's tests.
