# `read --archive --to` succeeds with entries that a recovery has lost

Scripts: `bounded-archive-read-gives-lost-entries`
State: fixed

Until the archiver has run after a recovery, a new reader got the lost entries from the archive. It was told so when it went on to the live log.
A read that ends inside the archive never asked a node, so it exited 0, though the live log had other entries at those numbers.

Comparing the last cursor would have reported the loss only after the entries were printed. So a reader now asks for the era as it starts, and takes from an earlier era's archive only what the live log has kept. With no node it warns. The test is `after_a_recovery_no_reader_gets_a_lost_entry_from_the_archive`.
