# A recovery drops a killed survivor's last batches, and archives none of them

Scripts: `killed-survivor-loses-last-batches`
State: open for lack of time

A model that tested recoveries found it. Twenty writes and a revocation are saved, and a second later the power is cut on all three nodes. Only the leader keeps its disk. The recovered log lacks the revocation, no node has an archive, and the revoked key writes after a plain `ns resume`.
With `--give-up` the same happens though two of three nodes keep their disks. A killed leader that was named lost, and returns, also leaves its last saved writes out of its archive.

Backups, seeds and archives take only what a node knows to be committed. At first a restart forgot that back to the last checkpoint, so 2 of the 23 entries were kept, and nothing said so. Now [each flush of entries carries the commit index](../decrees.md), so 22 are kept, and `node backup` and `plan` count the other one.
No later flush carries the index of the last batches, however long the committee was quiet. They stay in the Raft tail, which is dropped when the decree stops the replica.

Journalling the very last index would take one more flush for every quiet write. Archiving the tail would keep the bytes, though not say whether they were saved. Neither is built.
Until then, an owner whose plan counts such entries should resume with `--shut`, and repeat recent revocations.
