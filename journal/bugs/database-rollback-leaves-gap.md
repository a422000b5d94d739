# A database that is restored under a running `pipe` lacks entries for good

Scripts: `database-rollback-leaves-gap`
State: fixed

A model that tested groups and their sinks found it. A dump was restored while a worker kept its connection. The five bids that it undid never came back, and the lag was 0.

The statement that books a batch checked only the fence, and stored the batch's cursors over whatever was there. The manual's recipe and the settling example had the same gap.

The statement now also compares the stored cursors with those that the session last read or wrote. Comparing only the batch's namespaces would leave a quiet lot's entries missing until its next bid, and comparing all would cost each batch a scan. A restore that undoes any batch undoes the last one, so one cursor of that batch is compared too. An idle `pipe` makes the same check once in each lease. After a mismatch the worker leaves and joins again, which needs no new call in any client.

The test is `test_what_a_restore_undoes_is_booked_again` in `examples/settle/test_database.py`. Each batch costs one more look-up in an index for each of its namespaces.
