# A program that stores its batches' cursors misses a trim after a first read with no entries

Scripts: `quiet-first-read-stores-no-start`
State: fixed

A model that tested the clients found it. Readers of apps give each entry or report its loss, and read later namespaces from entry 1.

A program stores all of each `batch.cursors`, as the changelog asks. Its first run meets an app with no lot. A lot then gets ten bids, of which six are trimmed. The second run gives four, with no error.

From `earliest`, the starts and the mark came only with entries. So nothing was stored, and the second run counted as the first.

A first read now gives them in an empty batch if it has no entry to give, whatever its start. No other batch is empty. A program must therefore bear an empty batch from an app that has nothing to read.

The test is `test_only_a_first_read_with_nothing_to_give_has_an_empty_batch` in `conformance/test_notes.py`, for all three clients.
