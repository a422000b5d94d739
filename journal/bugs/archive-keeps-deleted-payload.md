# A node's archive keeps the payloads of a deleted namespace

Scripts: `archive-keeps-deleted-payload`
State: open

A model that listed the known faults found it. A recovery omitted a write, which a lost node archived when it returned. The owner deleted the namespace, and 100 s later the payload was still in that node's `archive/`. So it was in a run whose backups were made after the write.

[Erasure](../erasure.md) does not reach archives. By the documents it misses backups and `set-aside` folders too, which the script does not show.

No fix has been built. An archive is one file for a whole committee, so erasing means rewriting what may be the only copy of other namespaces' writes. The node that holds it often has no seat in the new era, and so never hears of the deletion. A trim in the new era covers none of the omitted writes, since their numbers were given again. Operators must delete an archive once no owner needs it.
