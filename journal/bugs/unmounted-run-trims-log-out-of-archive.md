# A run that started without its volume trimmed the log

Scripts: `unmounted-run-trims-log-out-of-archive`
State: fixed

A model that tested 0.6.0 found it. A run of `archive --keep` began a new archive under the bare mount point, and trimmed behind that. Once the volume was back, it hid the only copy of those entries, and every later run failed.

With `--keep`, a folder that has no archive is now refused if the policy shows an archiver's trim, which has a name of its own. Refusing after any trim came first, but broke the first archive of a log that its owner had trimmed. Nothing is stored then, so the next run refuses too. A follow that has once run takes it for an outage. A bucket is not refused, and neither is a log that has only aged.

The cost is that a new archive in a folder, of a log that an archiver has trimmed, needs one run without `--keep`. [The very first trim](unmounted-run-makes-first-trim.md) was covered later. Trims by 0.6.0 do not count.

The tests are `a_run_that_starts_while_its_folder_is_away_trims_nothing` and `a_new_archive_may_trim_a_log_that_has_only_aged`.
