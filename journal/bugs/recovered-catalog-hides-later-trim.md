# After a recovery of a catalog, a trim of unread listings is not reported

Scripts: `recovered-catalog-hides-later-trim`
State: open

A model that tested the clients found it. Readers of apps give each entry or report its loss, and a catalog whose unread entries were trimmed fails.

A recovery loses five entries of a catalog that a job had read. A lot is then listed, and its listing is trimmed. The job exits 0 without that lot's bids. If the recovery loses nothing, it exits 5.

The catalog's mark has no era. `Catalog::next_mark` compares its old number with the new era's floor, and so takes the listing for one that was read.
