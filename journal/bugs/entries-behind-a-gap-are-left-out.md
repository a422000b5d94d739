# One entry that no backup holds costs a recovery all later ones

Scripts: none
State: open

It is what [the splicing of copies](trim-behind-gap-costs-whole-copy.md) leaves. If the only copy of a data entry has a bad byte, the seed ends before it. The plan says so, the later changes of rights are repeated, and the later data stays only in the survivor's backup.

| Way | Why it fails |
|---|---|
| Keep the entry without its payload | That needs its signed header and its payload's hash. The journal checks a whole run at once, so none of a damaged run's bytes can be trusted, and the index has no copy of either |
| Keep only its leaf | The index has only the larger subtrees, and makes the others from the entries. Readers are also promised no gap, and each client, follower and auditor rejects a page that has one |
| Start the seed after the gap, as after a trim | It gives up all the earlier entries for the later ones, and needs a trim that no owner has signed |
| Save the later entries under new numbers | Their receipts would be false, and an ordered writer's prefix would have a hole |

So no seed can hold entries on both sides of the gap unless a log may have holes, which every reader would have to learn. A second copy cures it, be it an older backup or another member's disk.

One narrower cure is untried. A run's CRC-32 can locate a single bad byte, as it does for the index's blocks, and the signatures would confirm the mend. It does nothing for a bad sector, and most tests of lost changes use one bad byte to lose them, so each would need another set-up.

The ignored test is `a_plan_keeps_the_entries_after_one_that_no_backup_holds`.
