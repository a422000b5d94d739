# Replacing a node's key could stop a committee, or never end

Scripts: `power-cut-in-rotate-key-stops-network`, `two-rotations-leave-no-spare`, `repeated-rotation-waits-for-ever`, `drained-node-loses-seat-to-new-key`, `rotation-ends-reinstalled-node`, `cut-rotation-stops-every-repair`, `cut-rotation-bars-backup`, `self-finished-rotation-swallows-the-next`
State: fixed

A model that tested 0.6.0 found these. The simulator had hidden the first, since it vouched for everybody while a key was changing.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a power cut during `rotate-key`, no write was saved until somebody vouched | A cold start waited for both keys, of which only one can run | [The keys are one node](../replacing-keys.md#old-and-new-keys-are-one-node) | `traps/new_keys.rs`, and the model |
| Two operators both passed the check, and one crash then stopped a committee of five | The spare was judged without the other's notice | `stop::ask` judges the spare too, with the notices | `a_change_of_key_does_not_count_a_node_that_may_stop_as_its_spare` |
| A repeat waited for ever | It waited for the node to read the roster, but the former key was shut out | It waits for that only for two seconds. A node with no seat also takes its next key by itself | `a_node_whose_change_of_key_was_cut_short_takes_its_next_key_by_itself` |
| A drained node's seat stayed with a key that no longer ran | A drained heir got no seat | It keeps its own | `a_drained_node_that_nobody_can_relieve_keeps_its_seat_under_its_new_key` |
| The node exited, if its program had been installed again | It ran the path of a deleted file | It runs the program that the kernel has open, so the change of key is no upgrade | `a_node_restarts_after_its_program_has_been_replaced` |
| `ns move --to NAME` found two nodes | The address book keeps a former key for a while | It leaves out the keys that the roster has replaced | `a_name_stands_for_the_present_key_in_a_move` |
| A change that was cut short before the restart held up every other repair, and its repeat then lacked a spare | The plan for the new key came first, though that had not started | Only a key that runs is planned for, and its seat waits meanwhile | `a_next_key_that_has_yet_to_start_holds_up_no_other_repair` |
| `node backup` failed between the swap of the key files and the restart | It held the folder's label against the new key | It takes the former key too | `a_node_whose_key_files_are_swapped_gives_a_backup_before_it_restarts` |
| After a change had ended without its command, the next `rotate-key` exited 0 and changed nothing | The former key's file was still there, so it was taken for a repeat | A command that finds the last change over makes another | `a_node_whose_change_of_key_was_cut_short_takes_its_next_key_by_itself` |

A model that tested the first fixes found the last three. Those fixes also let a node take its next key in the middle of a repeat, which then failed. The command now holds a lock on the key file.

The command now also exits 5 if the node's disk is nearly full, and once nothing has moved for two minutes.

It costs two new messages, which only a cold start sends, and only from version 13 on. Until the network is raised, such a power cut still needs a vouch.
