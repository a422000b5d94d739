# `ns set --max-size` put back an age that had just been lifted

Scripts: `ns-set-restores-lifted-retention`, `three-sets-restore-retention`
State: fixed

A model that tested the clients found it. `ns set --max-age none` and `ns set --max-size 10GB` overlapped, and both said `saved`. In 25 of 36 lots the old age came back, and later bids were dropped.

A retention is replaced whole. The command copied the other half from the policy, and sent it with no condition. Placement had the same flaw, `ns create` on an existing namespace copied from the defaults, and a repeat under `--id` conflicted once the other half had changed.

A single setting now asks for the very next number, and copies afresh if that has passed. That is exact. A busy namespace would never let it through, and neither suits a command with several entries.
So in those cases it is sent with no condition, and the command then looks at the entries between its copy and its own, and restores the copied part if one of them had changed it. An old value can then be in force for one round trip, or for good if the command is killed just then. That [lost data too](retried-set-restores-retention.md), and is no longer done with a limit.
A repeat that conflicts goes on with the saved entry, if the same flags could have made it.

A change of one half alone would have been exact everywhere, but it is a new kind of entry, and released readers hang up on those. An ID that names the previous setting would stop only commands with the same key.
The first version of the check took any entry by its own key for its own, and so undid the other command's retry. The test caught that.
The second looked only at the entry just before its own. A model that tested the fix overlapped three commands, so that this entry was another stale copy, and the old age stayed in half of the lots.
The third looked at all the entries in between, and still failed in a fifth: a command that had copied the lifted age took another's stale copy for a real change, and put the old age back itself.
The log does not show which is which. So the check never tightens a retention. Where it seems that it should, it says so on standard error.

The test is `a_setting_puts_back_nothing_that_another_command_has_just_changed` in `crates/keelway/tests/cli/repeats.rs`. In a busy namespace the command costs up to eight refused writes and nine more reads of the policy.
