# A lone worker drops every batch that PostgreSQL turns down

Scripts: `turned-down-batches-count-as-done`
State: fixed

A model that tested groups and their sinks found it. After a restore of fences from before its claim, the only worker said that another had taken over, ran on, and booked nothing more. The lag was 0.

It took any other fence for a takeover, and returned success. So the group committed the batch, and since the claim stood, the fence was never raised again.

A batch that is turned down is now never committed. The worker leaves, pauses and joins again, and the new claim raises the fences and reads the stored places. A true takeover takes the same way, and so costs a new connection and a read of the catalog. The manual's recipe and the example do the same.

The test is `test_what_a_restore_undoes_is_booked_again` in `examples/settle/test_database.py`.
