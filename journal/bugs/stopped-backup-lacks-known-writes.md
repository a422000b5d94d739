# Backups and archives took applied entries for all the committed ones

Scripts: `stopped-backup-lacks-known-writes`, `returning-node-drops-committed-writes`
State: fixed

Models that tested backups and recovery found it. A killed node's backup lacked the writes of its last 5 s, which the same node served once it was started alone. A returning lost node met the decree during its replay, and archived 57,935 of 70,002 committed entries only as JSON lines.

Backups, archives and the holdings that a plan compares all read only the index.

| Option | Verdict |
|---|---|
| Refuse the backup of a folder that needs a replay | The node may never start again |
| Run the node on a scratch copy of the folder | A committee of one would elect itself, and could add entries that the real log never gets |
| Let a replaced replica finish its replay | Its batches would be judged in the new era, and every decree would wait |
| **Read the committed batches beside the index** | Chosen. They need no judging, and a plan checks every entry anyway |

One function gives a namespace as the index and those batches leave it, for all three uses. A decree turns a replica's committed batches into rows, which go when their range is forgotten. No certified head covers these entries, so `plan` and `verify` take them, and `export --backup` does not.

The tests are in `decrees/replays.rs`, and `the_journal_tail_of_each_release_is_saved_or_counted`.
