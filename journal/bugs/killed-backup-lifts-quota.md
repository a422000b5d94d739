# A recovery from killed nodes' backups leaves a new app with no quota

Scripts: `killed-backup-lifts-quota`
State: fixed

A model that tested the fixes to backups found it. docs/limits.md promises that a ticket's limits hold on every member, and outlast a kill.

An app with a ticket for 200 KB creates its first namespace, and the power fails a second later. The stopped nodes are backed up, and recovered onto new disks. The namespace comes back, and all of 3 MB is then saved in it. It showed in 3 of 3 runs. With ten seconds before the power cut, the app is stopped at 190 KB.

A backup took the entries of committed batches that the index lacked, but not those batches' tickets. An app for which no node has a ticket has no limit.

It now takes their tickets, from a stopped folder and from a running node. It also takes their retentions' floors, which it missed in the same way, so that entries which had aged out came back if the retention was lifted just afterwards. The new members check such a floor before they drop anything. An archive still holds no ticket.

The tests are `a_killed_nodes_backup_has_the_ticket_that_only_its_journal_holds` and `a_floor_that_only_a_stopped_nodes_journal_has_stands`.
