# After a recovery, PostgreSQL was not told of a close again

Scripts: `recovered-lot-is-not-told-closed-again`
State: fixed

A model that tested 0.6.0 found it. The `resume` entry took the one number that was lost, so the new close had the old one's key, and was dropped as a repeat.

The key of `keelway_notices` now has the era, and so has a notice's line unless that is 0. A table of 0.6.0 is left as it is until a recovered namespace has a notice. The worker then adds the column, or names the statement for the table's owner.

Updating the old row would have needed no column. But it needs another right in every batch with a notice, triggers on inserts miss it, and a seek would fire it too.

The test is `test_a_close_with_the_same_number_is_told_again_in_a_later_era` in `examples/settle/test_notices.py`.
