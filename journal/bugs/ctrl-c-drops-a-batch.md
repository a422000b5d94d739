# Ctrl-C in Python's `read_app` or `join` loses a batch

Scripts: `ctrl-c-drops-a-batch`
State: fixed

Two models that tested the clients found it. One interrupt cost a reader up to 25,000 bids, and a worker that went on committed such a batch for its group.

It is [the fault that single readers had](python-ctrl-c-skips-entry.md). The native call has moved the places by the time that Python runs the handler, whose exception discards the batch.

A batch now stays in the native part until the step of a `for` loop takes it, as an entry does. Until then no place moves, and a worker commits nothing. The report of a failed namespace is held in the same way. That costs a shallow copy of each batch.

The test is `test_a_batch_that_is_interrupted_on_its_way_comes_again` in `sdk/python/tests/test_interrupts.py`.
