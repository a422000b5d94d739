# A retention made a backup start again without end

Scripts: `retention-restarts-backup-for-ever`
State: fixed

A model that tested backups found it. A namespace with a retention had 600,000 dropped entries. Their IDs took over 5 s to copy, so the floor had always passed the first entry by then, and the namespace began again. A backup of 33 MB had written 230 MB.

A try that a trim overtakes now adds only the IDs that were dropped since, and the reader joins the parts. 0.5.0 cannot read such a file.

The test is `steady_trims_have_no_id_written_twice`.
