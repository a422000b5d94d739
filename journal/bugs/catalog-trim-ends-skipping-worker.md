# A trim of the catalog ended a running worker, despite `--skip-trimmed`

Scripts: `catalog-trim-ends-skipping-worker`
State: fixed

A model that tested 0.6.0 found it. Only a worker's start turned a passed mark into a notice. When the catalog's running follow met the trim, the worker took that for its end.

The worker now saves the listings that it has had, reads the catalog again from its floor, and takes up its claim afresh. So one piece of code deals with the trim, at the start and later: with the option it is a notice, and without it the catalog is reported while the lots go on. A trim that passes the first read of a catalog has it read again too.

The test is `test_a_running_worker_outlasts_a_trim_of_the_catalog` in `conformance/test_closes.py`.
