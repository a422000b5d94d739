# A takeover brought back settings that the owners had undone

Scripts: `takeover-revives-undone-settings`
State: fixed

A model that tested 0.6.0 and this release's fixes found it. One change named a recovery key and set `--max-age` or `--public`, and the next undid that setting. A recovery lost both, the namespace took new writes, and a second recovery got a backup with both. After a takeover the new writes aged out, or a stranger read them.

The leader saved the first change again, whole and under a later stamp. So the resumption took the lost undoing for outdated. A closing time could come back in the same way, and so could a withdrawn role whose grant the change had waited for.

Now the undoing is saved too, and [no thaw lands while a field is astray](../withheld-entries.md#whole-changes). The tests are in `crates/sim/tests/traps/decrees/settings.rs`.

Nothing could put a field right if the setting had only lapsed, so that takeover was `not_entitled`. But a takeover leaves the namespace shut, where a retention drops nothing and no stranger writes. So it now lands, and the plan has the resumption put the log's own setting back before it opens.

## What is left

A lapsed `--public` still bars the takeover, and only the owners can resume. A shut namespace that is public can be read, so strangers would get the new era's private writes until the new owner's next change. Hiding it would take a rule beside the policy in every leader, feed and fill. The ignored test is `the_latest_recovery_key_takes_over_although_its_change_made_the_namespace_public`.
