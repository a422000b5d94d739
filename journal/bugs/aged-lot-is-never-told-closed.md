# A worker was never told of a soft close whose last data had aged out

Scripts: `aged-lot-is-never-told-closed`
State: fixed

A model that tested 0.6.0 found it. Each survey began from nothing. With the last data gone, it put the latest close one extension after its own time, and so did the next.

A worker now carries what it knows of the last data's time from one survey to the next: the stamp if it has seen the entry, and otherwise the time of the first head that had it. A limit on size also no longer hides that an entry went by age, since such a limit always keeps the last entry.

[One case is left](job-is-never-told-close-of-brief-lot.md), for workers that do not follow.

The tests are `test_a_close_is_told_though_the_last_data_has_aged_out` and `test_a_limit_on_size_hides_no_close` in `conformance/test_closes.py`.
