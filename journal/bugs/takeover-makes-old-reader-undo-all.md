# After a takeover that thaws a namespace, a reader of 0.5.0 is told to undo every entry

Scripts: `takeover-makes-old-reader-undo-all`
State: open

A model that tested the clients found it, and no release had it. A release serves the clients of earlier ones, and a diverged reader is told which entries remain.

A reader of 0.5.0 has twelve entries, and a recovery keeps seven. The recovery key runs `ns recover`, which also ends the freeze. The reader is told that "only the first 0 are known to remain", and to undo the others. If the owner resumes first, it is told 7.

A takeover now [names its era in a nonce](recovered-lot-shuts-out-old-clients.md), and no `Resume` follows it. An old client decodes that entry but sees no era begin, so it takes the namespace for one that was lost whole and created again.

Following the takeover with a shut `Resume` was weighed. The old reader would then keep one entry too many, which is worse. From reading, that already happens once the heirs resume. A cure needs one entry that is a `Resume` to old clients and a takeover to the committee. No fix has been tried.
