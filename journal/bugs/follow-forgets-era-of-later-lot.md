# A home forgets the era of a lot that its follow met late, so a trim drops new writes

Scripts: `follow-forgets-era-of-later-lot`
State: fixed

A model that tested the clients found it. A trim is signed for the era in which the home folder last saw the namespace, and reaches no other era's entries.

An archiver runs `pipe --app --follow`, and gets eleven entries of a lot that is created two seconds later. A recovery loses five, so the follow ends as diverged. New writes are saved at 8 to 13. `ns trim --below 12` from the archiver's home exits 0, and drops 8 to 11, which nobody has read. If the lot is there when the follow begins, the trim is `other_era`.

`with_context` in `crates/keelway/src/main.rs` calls `keep_seen` only after one second and at the end. A namespace that is first seen in between has no mark. The failing follow then marks the new era, because the home has no other, and a killed one marks nothing.

The timer is gone. The home now notes an era before the first entry that is read in it is handed on. The test is `test_commands_keep_the_era_of_their_numbers`.
