# A program that stores its batches' cursors misses a trim after a first read with no entries

Scripts: `quiet-first-read-stores-no-start`
State: open

A model that tested the clients found it. Readers of apps give each entry or report its loss, and read later namespaces from entry 1.

A program stores all of each `batch.cursors`, as the changelog asks. Its first run meets an app with no lot. A lot then gets ten bids, of which six are trimmed. The second run gives four, with no error.

From `earliest`, the starts and the catalog's mark are given only with entries (`tells_at_once` in `crates/client/src/app_reader.rs`, and the same in TypeScript). So nothing was stored, and the second run counts as the first. A program that stores the reader's whole `cursor` has the mark.
