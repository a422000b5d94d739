# After a recovery, an archive gives the lost entries again

Scripts: `archive-repeats-lost-entries`
State: fixed

A model that checked the promises found it. `pipe --archive` told its consumer to undo the lost entries, and to go on from a cursor of the new era. From that cursor it gave the same entries again, for ever.

The reader took from the archive whatever lay past its cursor, with no look at eras.

Refusing every part of an earlier era would be simplest, but those parts may hold the only copies of entries that the recovery kept and a trim has since dropped. So a reader whose cursor is of a later era than the archive's end asks a node where the two histories part, and takes the archive only up to there.

The test is `after_a_recovery_no_reader_gets_a_lost_entry_from_the_archive`. Only such a reader pays: it fetches the last part once more, and asks two questions.
