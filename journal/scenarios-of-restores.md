# Where the scenarios of restores went

[Decrees](decrees.md) replaced the restores of 0.4.0. Eight files of traps and 14 scripts went with those, since they used a command that is gone. Each kind of scenario has a test in `sim/tests/traps/`, though not each variant.

| Scenario | Its tests now |
|---|---|
| Backups between which a seat moved or a child was born | `a_whole_network_comes_back_from_backups_between_which_a_seat_moved_and_a_child_was_born` |
| A loss while catch-up has taken an index past its log | `decrees/crashes.rs` |
| A member holds entries of a lost history | `decrees/latecomers.rs` |
| A lost child or birth turns up | `a_child_that_no_source_knew_of_is_replaced_as_soon_as_its_members_meet_any_informed_node` |
| A lost move turns up | `a_newcomer_and_a_gateway_that_know_a_lost_move_join_the_new_era` |
| A lost history leaves floors | `decrees/leftovers.rs`, `a_floor_of_the_lost_history_trims_nothing_in_the_new_era` |
| A parent and its child are of different histories | `a_parent_that_lags_adds_no_entry_to_a_recovered_child`, `decrees/clearing.rs`, `revivals.rs` |
| A second restore, a lost history's backup, or copies beside a member that kept its disk | `decrees/histories.rs` |
| A power cut in the middle | `the_survivor_loses_power_before_each_round_of_calls` |
| A restored roster stops a whole committee, or undoes new addresses | `decrees/kept.rs`, and the script `restored-parent-forks-living-child` |
| Vouching for copies | `a_known_copy_takes_no_vouch` |
| Snapshots that are put back in place | The script `lost-backup-replaces-saved-writes`. Those that no node notices are the first of [the four cases](../docs/guarantees.md#old-disks) |

Thirteen random restores that failed then were kept as tests for a while. Their stories changed, so they proved little, and are deleted.
