# A node's archive keeps the payloads of a deleted namespace

Scripts: `archive-keeps-deleted-payload`
State: open

A model that listed the known faults found it. A recovery omitted a write, which a lost node archived when it returned. The owner deleted the namespace, and 100 s later the payload was still in that node's `archive/`. So it was in a run whose backups were made after the write.

[Erasure](../erasure.md) does not reach archives. By the documents it misses backups and `set-aside` folders too, which the script does not show.

No fix has been tried.
