# A repeated `ns trim --id` drops the writes of a new era

Scripts: `repeated-trim-command-drops-new-era`
State: open

A model that listed the known faults found it. An archiver read eleven entries and trimmed them under an ID. A recovery lost five of them, and the trim. The repeated command exited 0, and the new era's saved writes 8 to 11 were gone.

This is what [the fix for retries](retried-trim-drops-new-era.md) leaves. A new process does not know in which era its number was read, so it signs for the present one.

No fix has been tried. A trim that took a cursor in place of a number could tell.
