# A block was confirmed before it was on disk

Scripts: `block-is-confirmed-before-it-is-saved`
State: fixed

A model that tested rights found it. A node that was killed just after `node block` had returned came back without the block.

The admin port answered as soon as the core had asked for a sync. It now waits for that sync, for a block and for its lifting, and answers 503 if that takes over 5 s.

The test is `a_block_is_on_disk_when_it_is_confirmed`.
