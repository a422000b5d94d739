# After a change of members, an empty backup still replaces the last good one

Scripts: `repair-lets-empty-backup-replace`
State: fixed

A model that tested [the first fix](empty-backup-replaces-last-copy.md) found it. A namespace's three members are backed up, and one then gets a new disk and its seat back. Later all three lose their disks, start with `--new-disk`, and run the nightly job. None of 20 saved writes was recovered.

From reading, the old file is not kept for a namespace whose charter has changed since, because its entries are taken to have moved. The empty nodes learn that charter from their peers, though it still seats them.

Entries now count as moved only if the later charter does not seat this node.
