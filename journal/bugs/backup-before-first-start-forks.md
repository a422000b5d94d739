# Backups that had no mark were taken for originals

Scripts: `backup-before-first-start-forks`
State: fixed

A model that tested the operator's tools found it. A founder's folder was backed up just after `node init`, and put back after the network had grown. The node led its founding committee alone, and gave a number twice.

Only a start wrote the file `origin`, and data without it passed for the original. The same held for every backup that was made under 0.3.0 or earlier.

`node init` now writes the mark. Data with no mark is a copy if the journal file that changed last was born after that change, as it is once `tar`, `rsync -a` or `cp -a` has put it back.
A copy of such older data that loses its modification times, as with `cp -r`, looks like data that was just written. The manual says how to mark it.

The tests are `a_backup_from_before_the_first_start_is_a_copy_too`, `a_backup_of_0_3_0_waits_for_its_operators_word`, and one in `origin.rs`. The tests of released data now unpack their archives with `tar -m`, since they stand for an upgrade in place.

The cost is a `node confirm-restore` on each node if most of a committee's folders are copied to their hosts between `node init` and the founding, or as part of the upgrade.
