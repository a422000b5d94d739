# A stop during a replay made a survivor forget what was committed

Scripts: `second-stop-forgets-commits`
State: fixed

A model that tested recovery found it. After a power cut under load, the only survivor was started, stopped at once, and started again. Writes had been saved up to 50,001, and the recovered log ended at 20,634.

The journal noted a commit only as it was applied, and a checkpoint held no commit index. So a checkpoint during the replay passed over the notes. The replay also noted its own, lower commits, and the last note counted, so a kill did the same with no checkpoint.

A replica now notes a commit when it learns of it, and the highest note counts. A checkpoint of a replica that lags lists one more record, a `Step::Commit`. Writing that note after the checkpoint would leave a gap between two flushes, and a new field would be a new format. A listed record is flushed before the checkpoint, and 0.5.0 could read it too.

The test is `a_stop_during_a_replay_forgets_no_commit`.
