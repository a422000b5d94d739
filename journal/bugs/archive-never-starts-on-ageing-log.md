# An archiver stored nothing of a busy namespace whose entries age out

Scripts: `archive-never-starts-on-ageing-log`
State: fixed

A model that tested 0.6.0 found it. The archiver printed its first line, and then tried for ever in silence while the entries aged out.

It took the floor, listed the store, and only then read from that number. It took the `trimmed` for another archiver's trim, and began again.

A new row now begins with a read from `earliest` that is opened after the listing, and that very read is stored. If its floor is higher than the one that the policy had explained, the policy is asked again. After a recovery, the root of that read's first page is held against the older rows, so no second read has to reach the floor.

The test is `test_every_start_works_in_the_commands` in `conformance/test_ageing.py`.
