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
- A member takes a floor only for a namespace that it has seen to have a retention. It cannot repeat the leader's arithmetic while it checks a batch, so [a majority does that beforehand](bugs/floors-on-one-members-word.md).
- Age goes by the majority's clocks, and not by committed log time. So an idle namespace with a retention no longer costs a batch every 5 s, and the simulator no longer excuses a network that keeps flushing.

Of seeds 2,010,000 to 2,011,000, 44 fail if reads go by the disk and not by the agreed floor, and 2 if catch-up leaves floors out.

## Floors left by 0.2.0

The outside check's upgrade run failed on this. Under 0.2.0 three members had reached floors of 87, 126 and 170 in one namespace, each alone. After the upgrade, a reader was told the floor of whichever member served it, until the next retention passed all three, 8 s later.
Nothing was lost or changed.

| Option | Why not |
|---|---|
| Work out a floor that no member can have passed | After a lifted retention, it drops entries that every member still holds |
| Refill the members that have dropped more | Entries that were reported as trimmed come back |
| A member reports its floor when a read runs into it | Until then others serve entries below it, which later vanish |
| **Each node looks for its floors at its first start, and the leader proposes the highest** | Chosen |

- The search reads every namespace's policy once. A member that dropped nothing must still know that there was a retention, both to take the floor and to hold reads back if it leads, and 0.2.0 kept no row for a lifted one.
- It counts trims that 0.2.0 had recorded and its cleaner had not carried out.
- A leader answers `busy` to ranges of those namespaces until the floor is committed. Writes, heads and live pages go on.
- It waits 10 s for all voters, since a live majority must go on. A member that returns later with a higher floor still raises it.
- The row that records the search goes with the next update. Written at once, it cost each new node an update, which shifted two of the simulator's scripts into failing.

`the_floors_that_members_of_0_2_0_reached_alone_become_one` starts three nodes on disks that 0.2.0 wrote, and reads three namespaces with each member away in turn. Before this, 4 of its 12 reads began at 1 and the rest at 24.
