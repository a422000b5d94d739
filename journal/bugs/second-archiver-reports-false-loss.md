# The slower of two archivers stops, and reports a loss that is none

Scripts: `second-archiver-reports-false-loss`
State: fixed

A model that ran two archivers under faults found it, twice in 100 s. One that is behind when the other trims exits 6, says that those entries are not in the archive, and advises a new archive. The archive is whole.

From reading, a read that ends as trimmed counts as overtaken with no look at the store.

A trim now only makes an archiver start again, and the start alone decides whether anything is missing.
