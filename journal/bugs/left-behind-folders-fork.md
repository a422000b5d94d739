# Folders that were left on old hosts formed a second committee

Scripts: `left-behind-folders-fork`, `unheard-old-folders-fork`
State: fixed

A model that tested the operator's tools found it. All three nodes moved to new hosts at once, and the services on two old hosts were then started again, with no reboot. One number was given twice, and both receipts verified.

## The cause

The old folders are the originals, and keep their restart notes. So they look exactly like two members that have been restarted while the third is down, and they are a majority. Each looked for a twin only at the address in its own old roster, and found itself.
Nodes that move one at a time did not fork, since the log of a later mover gates the earlier ones' old starts.

## The fix

`keelway node depart` disables a folder before it is copied, and only a copy of it can start ([cold starts](../cold-starts.md)). Both scripts pass, and `a_folder_that_has_departed_runs_only_as_a_copy_that_arrives` tests it. The rest of this page is about the first fix, which 0.4.0 had and which is gone.

## The first fix

Only the moved node knows of the move, so it has to speak first. A move of most of a committee needs `node confirm-restore`. That command now also saves, in `moves.json`, the address at which the copy's roster had the node, and counts the confirmed copies in the folder's history.
From then on the node dials that address four times a second. A node that restarts neither stands nor votes for its first second, though it follows a leader at once, since that shows a committee which runs already.
It exits, then or later, for a caller that proves its own key, has more confirmed copies behind it, and has a roster that is no older. The last condition lets an operator take an old folder into use again.

The 3 s for which gated members ask around were counted from before the recovery, so a recovery that took longer left no time at all. They now begin when the node first runs.

The first version listened for that second before it opened the data. That delayed every restart, also beside a healthy leader, and two of the benchmark's fault schedules failed.

## What cannot be told from a plain restart

Take two histories in which A and B stop, and later start again while C is silent. In the second, all three folders were copied meanwhile, and the copies saved a write. Copying changes no byte of the originals.
If no call arrives, because the copies are down or cannot dial the old hosts, A and B have the same disks and hear the same messages in both. If they go on, the second history forks. If they wait, a majority that has only restarted
no longer serves without the third member or an operator. The project promises that it does. What is left thus needs a false `confirm-restore`, and most of the old folders running where their successors do not reach them within a second. `unheard-old-folders-fork` shows that.

## The tests

`the_folder_that_a_confirmed_copy_left_behind_exits` in `twins.rs`, and `a_restarted_member_follows_at_once_but_elects_nobody_while_it_listens` and `a_slow_recovery_does_not_use_up_the_time_for_asking` in `traps/revivals.rs`.

## The cost

An election that needs a node which has just restarted comes up to a second later. A confirmed node dials an address that it has given up, until its operator deletes `moves.json`.
