# A backup from before a recovery fills no gap, so one old bad byte costs the whole later era

Scripts: `earlier-era-fills-no-gap`
State: fixed

A model that tested the fixes to recovery found it. docs/recovery.md promises that a plan keeps the copy that was resumed last, with its gaps filled from other backups.

A namespace is recovered whole and resumed, and takes 20 more writes. Two disks fail again before the next backup. The survivor has one bad byte in entry 2, which two earlier backups hold. The plan gets all three files, which together hold every entry, and the recovery keeps 20 of the 40 saved writes. It showed in 2 of 2 runs, and not without the bad byte. 0.5.0 loses them too, since it cannot back that survivor up.

`Backups::offer` in crates/recover/src/plan/merge.rs fills a gap only from a copy with the same `resumed`. So the survivor's copy ends at the gap, before its `Resume`, and the earlier era's copy wins. The entries that a recovery kept are the same in both eras, and the survivor's root would prove it.

From reading, the copy that wins may hold entries that the first recovery lost, which then come back. A gap must also be filled by one copy alone, so two that each hold a part of it do not help.

**The fix.** Any copy may fill a gap if the root then comes out right. If a gap is left, no root can tell, so only copies of the same era are used. The test is `so_are_those_of_a_small_namespace_and_from_an_earlier_era_whose_entries_fit`.
