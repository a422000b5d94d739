# After a recovery, `archive --keep` trims entries that it has not archived

Scripts: `archive-trims-recovered-entries`
State: fixed

A model that tested archives found it. A recovery loses six archived bids, and new bids get their numbers. The next `archive --keep` trims the live log up to the archive's end, and only then fails as diverged. Five saved bids are gone for good.

From reading, the check of the live history only opens a read at the archive's cursor. A read compares the roots with its first page, and the check takes none.

It now reads the last entry that it would drop from the live log, and compares the two roots itself.
