# `node backup --replace` destroyed the last copy in three more ways

Scripts: `replace-destroys-last-copy-again`, `replace-destroys-earlier-era`, `replace-destroys-rolled-back-history`
State: fixed

A model that tested backups found them. The nightly job overwrote the only file with 20 saved writes: on a host that was rebuilt with a new key, after a recovery that had missed those writes, and after a rollback whose log had grown as long again.

The comparison went by labels. Another key, another prefix, another network or any error let the old file go, and a later era or an equal size counted as holding its entries.

Now the old file goes only if each of its logs has the same root at the same size in the new one. A trim takes that root away. Counting every trim as proof would lose a trimmed fork, and counting none would keep a file each night. But a trim leaves each write's ID, number and hash, so those are compared. Any other file is renamed, to a name that is not in use.

The job now hashes the namespaces that have grown, as far as the old file reached.

The tests are `a_backup_goes_only_if_the_next_holds_or_has_trimmed_each_of_its_entries` and `a_file_that_cannot_be_compared_is_kept_under_an_unused_name`.
