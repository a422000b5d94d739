# Commands took every path for a plain file

Scripts: `backup-replaces-its-link`, `backup-to-pipe-hangs`, `piped-backup-is-called-unsound`, `stopped-backups-leave-hidden-copies`
State: fixed

A model that tested nightly jobs found four results. A backup replaced its link, so the safe volume got no more. One to a named pipe hung. `verify` called a piped backup unsound, since it knew backups only in plain files. And each stopped backup left a hidden draft with private payloads.

Every output now follows links, even to a file that does not exist yet, and refuses a pipe or a device. A piped backup is refused with no verdict, since a backup is read twice. A draft is locked while in use, and `node backup`, `export` and `recover plan` remove the unlocked ones in their folder. A signal handler would miss a kill and a power cut, and a fixed name would miss jobs whose files are dated.

The tests are `a_link_stays_a_link_and_stopped_backups_leave_nothing` and `a_pipe_is_refused_with_no_verdict`.
