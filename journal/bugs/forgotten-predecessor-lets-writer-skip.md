# An ordered writer that was cut off for hours skips a line of a trimmed log

Scripts: `forgotten-predecessor-lets-writer-skip`
State: fixed

A leader [took a forgotten predecessor for saved](../forgetting-ids.md), since a writer that names so old a write has long known its fate. A writer that was cut off has not.
With a time-out of hours, it reconnects and sends both its old open write and a new one that names it. The old one, which never landed, is answered `forgotten`, and the new one is saved. The log then has a gap, and the writer waits.

`forgotten-ids-give-no-false-verdict` shows what does hold: a saved write is neither called expired nor saved again, also under a leader with a new disk and after a recovery.

A leader now presumes nothing, and answers `Forgotten`. Only the client knows that a predecessor was saved, so it is the client that leaves it out. The test is `no_write_passes_a_predecessor_that_was_never_saved_and_may_be_forgotten`.
