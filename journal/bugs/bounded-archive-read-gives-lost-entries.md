# `read --archive --to` succeeds with entries that a recovery has lost

Scripts: `bounded-archive-read-gives-lost-entries`
State: open

Until the archiver has run after a recovery, a new reader gets the lost entries from the archive. It is told so when it goes on to the live log.
A read that ends inside the archive never asks a node, so it exits 0, though the live log has other entries at those numbers.
