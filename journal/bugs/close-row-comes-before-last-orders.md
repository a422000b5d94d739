# PostgreSQL's triggers settled a lot before its last orders

Scripts: `close-row-comes-before-last-orders`
State: fixed

A model that tested 0.6.0 found it. A batch's entries and notices were two parts of one statement, and neither depended on the other. PostgreSQL ran the notices first, and triggers fire in that order.

Each part now counts the rows of the one before, which makes the server finish that first: losses, then entries, then closes, as the lines have them. The parts return a constant, so the worker needs no right to read the tables. Separate statements would have needed a transaction that stays open between messages.

The test is `test_triggers_see_a_loss_and_then_the_entries_and_then_the_close` in `examples/settle/test_notices.py`.
