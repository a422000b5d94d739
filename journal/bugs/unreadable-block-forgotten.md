# A disk that failed a read was not called damaged

Scripts: `unreadable-block-forgotten`, `damaged-old-index-bars-new-disk`, `passing-error-costs-disk`
State: fixed

A model that tested storage spoilt a segment so that the kernel failed its reads. The node stopped at each such read, started again, and passed every check. `--new-disk` refused the folder.
It refused too after one flipped bit in some files of an index of 0.2.0, and another bit made the migration panic.

Only a wrong checksum counted as damage, and only damage is remembered or lets `--new-disk` act. The old index's library reports wrong lengths and names as I/O errors, and never compares the checksum of its list of tables.

A read that fails with `EIO` is now damage, and so is any call for which the file system reports its own records as corrupt. A failed write is still only a failed disk. The migration calls the library's errors about contents damage, and checks those lists first.

A model that tested this fix failed a single read, and `--new-disk` then set a sound folder aside. It now does so only if it meets damage again a second later (`only_damage_that_is_met_twice_costs_a_disk`, and on a real node `one_failed_read_does_not_cost_a_node_its_disk`).

After a passing read error, the next start reads all the data once. The tests are `a_segment_that_the_kernel_cannot_read_is_damage` and `any_harm_to_an_old_index_that_keeps_it_from_opening_is_called_damage`.
