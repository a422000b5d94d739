# After a recovery, a survivor counts every key's writes twice

Scripts: `recovery-counts-writes-again`
State: fixed

A model that tested the core found it. docs/rooms.md promises that a key may use its whole amount.

Under `--per-key 10/day`, a key saved 5 writes. Two of three disks were lost, and the namespace was recovered from the third. While that node led, the key's sixth write was `over_rate`. If a node with a new disk leads, 5 more are saved.

## Cause

The survivor keeps its accounts, and then loads the seed through `Candidate::check`, which counts each write again. `Rates::count`, in crates/core/src/member/admission/rates.rs, skips known entries only for an account that `is_taken_over`. [A move back](move-back-counts-writes-again.md) has the same cause. Here an account may also name numbers that the recovery gives again, so comparing numbers is no cure.

## Fix

An account names its last entry by era and number, and skips every entry up to that. The test is `a_recovery_counts_its_seed_no_more_and_its_new_entries_under_old_numbers`. It costs nothing. A write that was saved and then lost stays counted where a member remembers it.
