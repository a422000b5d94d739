# A recovery does not repeat the removal of a co-owner

Scripts: `lost-removal-keeps-co-owner`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that opening a namespace repeats the revocations and changes of owners in any copy that a plan left out.

An owner adds a partner as a second owner. Later it becomes the sole owner again, and revokes the partner. The last survivor's backup holds both changes behind a bad byte. `ns resume` exits 0 with no note, and repeats neither. The revoked partner then makes itself the sole owner. If the removal also adds a spare key, both changes are repeated.

## Cause

`repeats` in crates/log/src/repeats.rs brings back no set of owners that the log has ever had. That suits a lost change which the log has since repeated and replaced. But this change came after all the log's own, and merely returns to an earlier set. The revocation is then skipped too, since its key is still an owner.

It has [the same fix and cost](lost-return-to-first-owner.md) as a lost return to the first owner. The script failed before that and passes now.
