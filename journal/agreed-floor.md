# A retention has one floor

## The problem

In 0.2.0 each member worked out for itself what a retention let go, and a read failed only once that member's cleaner had got there. After a change of leader, a reader was given entries that it had been told were trimmed.
After a retention was lifted, entries that were already marked could still be read, and then vanished.

## Options

| Option | Why not |
|---|---|
| Every member computes the same floor from log time | Extents are cut differently after a catch-up, and the computation reads the disk, so it cannot be part of applying a batch |
| The leader adds a `Trim` entry to the namespace | Entries are signed by a key with the right, and readers would see entries that nobody wrote |
| Keep floors in the committee's ledger | It is written whole at every checkpoint, and a namespace changes committee at a carve-out |
| **The leader proposes `Op::Trim`, and each member keeps a row** | Chosen |

## The design

- Only the leader looks for entries past a retention. It drops its proposal if the retention at the end of that batch is not the one that it went by. So nothing goes after a lift.
- A read is judged by the floor at the tip, which includes batches that are checked and not yet applied. The last leader may have applied and reported them.
- A floor outlasts its retention, and catch-up fetches floors apart from entries, since one rises with no new entry.
- A member takes a floor only for a namespace that it has seen to have a retention. It does not repeat the leader's arithmetic, which needs the disk.
- Age goes by the majority's clocks, and not by committed log time. So an idle namespace with a retention no longer costs a batch every 5 s, and the simulator no longer excuses a network that keeps flushing.

Of seeds 2,010,000 to 2,011,000, 44 fail if reads go by the disk and not by the agreed floor, and 2 if catch-up leaves floors out.

## Floors left by 0.2.0

The outside check's upgrade run failed on this. Under 0.2.0 three members had reached floors of 87, 126 and 170 in one namespace, each alone. After the upgrade, a reader was told the floor of whichever member served it, until the next retention passed all three, 8 s later.
Nothing was lost or changed. The cure would be for members to report the floors on their disks, and for the leader to propose the highest. It is not built.
