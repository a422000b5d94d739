# An old bad block costs a killed node's backup its last writes in every namespace

Scripts: `old-bad-block-drops-journal-tail`
State: fixed

A model that tested the fixes to recovery found it. docs/recovery.md promises that a backup holds what a stopped node knows to be committed, and saves what it can read from a damaged disk.

One block of 4 KiB is zeroed in the journal's open segment, before the last checkpoint. It holds old entries of `ledger`, which the nightly backup has too. Twenty later writes to `orders` are intact, and were saved a second before the power failed. `node backup` exits 1, names the bad byte, and says that the backup holds all the rest. It lacks those writes, and the recovery keeps 5 of 25. It showed in 2 of 2 runs. With one bad byte of a payload in place of the block, all 25 are kept. 0.5.0 loses them too, since it makes no backup there.

`Scanned::new` in crates/store/src/recovery.rs walks the segment from its start. It now passes a bad record before `replay_from`, but still ends at a bad frame, and a block of small records always holds one. So it never reaches the sound records after the checkpoint, though it knows where they begin.

From reading, an unreadable sector anywhere in that segment does the same, since `replay` reads the segment in one call. A bad record that a checkpoint lists ends `recover`, and so drops the tails of all committees.

**The fix.** A backup that meets damage before the checkpoint's place goes on from that place. Damage after it ends the tail, and the command says so. The test is `a_bad_block_before_the_checkpoint_costs_no_write_after_it`.
