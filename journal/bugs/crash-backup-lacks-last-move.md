# A backup after a power cut could export nothing that new members had certified

Scripts: `crash-backup-lacks-last-move`
State: fixed

A model that tested 0.6.0 found it. The power failed within seconds of a change of members. No member's backup could then export a namespace that had been written since, not even its old entries.

A backup took heads from the journal, and handovers only from the index, so it could not prove the signers of its newest head. It now takes the journal's handovers too, and prefers a head whose signers it can prove.

The test is `a_stopped_folders_backup_proves_what_its_latest_members_have_certified`. It costs nothing.
