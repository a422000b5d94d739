# A recovery dropped a killed survivor's last batches

Scripts: `killed-survivor-loses-last-batches`
State: fixed

A model that tested recoveries found it. Twenty writes and a revocation were saved, and a second later the power was cut on all three nodes. Only the leader kept its disk. The recovered log lacked the revocation, and no node had an archive.

Seeds take only what a node knows to be committed. The commit index reached the journal only with the same committee's next entries, so the last batches stayed in doubt until a checkpoint, 5 s later. The decree then dropped them with the replica.

| Option | Verdict |
|---|---|
| Take the tail into the seed | It may be a deposed leader's, and would then replace a saved write before its owner consents |
| Flush the commit before answering | It adds a flush to every write's wait, and covers only the member that answers |
| **Note commits in the node's next flush, and have each update of the index call for one** | Chosen. It costs a quiet node at most four flushes a second, and a busy node none |

I first guessed that those flushes were free. With flushes of 3.5 s, one held up a vote, and a handover missed its bound. So a disk that takes over 100 ms leaves them to its checkpoints.

A survivor can still lack the note of its last quarter of a second, or never have heard of a commit. No design can tell those batches from unsaved ones, so the node now archives them, as the lines that `read --json` prints.
They become rows in the update that drops the replica, so no crash loses them, and a disk with no room for the file keeps the rows.

Two scripts in `decrees/losses.rs` fail without `core.commits_are_journalled` and `core.unsettled_entries_are_kept`.
