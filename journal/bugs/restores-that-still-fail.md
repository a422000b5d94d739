# Random restores that still fail

Scripts: none
State: open for lack of time

The simulator's random restores found these. Of the seeds 116020000..116023000, 11 failed, and none of those lost a saved write. Of the 4,000 before them, on an earlier build, 9 failed, and one of those gave a number twice.
Each kind has an ignored test in `traps/lost_twice.rs`, `lost_histories.rs` or `lost_backups.rs`.

| Test | What happens | Saved writes |
|---|---|---|
| `nor_do_two_of_a_lost_child_that_had_another_third_member` | Most members come back from a lost history in which a child had other members, or another parent | The committee waits, since [the third member objects](lost-history-goes-on-beside-the-present.md), and that member has them |
| `a_child_goes_on_when_its_last_holder_is_restored_before_another_has_copied_it` | The parent's log has the birth on record, and no member holds the child | Its namespaces are not served, even with what the backups had |
| `two_backups_of_an_undone_move_go_on_from_the_third_members_log` | Most members come back from a lost history in which the committee had moved | The committee waits, and the third member has them |
| `newcomers_that_one_backup_has_told_of_an_undone_move_can_still_be_seated` | One backup spreads an undone move, and newcomers that have learned it give up their seats | The move hangs. In some seeds the committee was left without a majority |
| `a_member_that_is_vouched_for_gives_up_a_lost_child` | A lost child is given up only while it is gated | The member never catches up, and a committee that needs it waits |
| `a_gateway_that_knows_a_lost_child_finds_a_parent_that_has_moved` | A node never drops a lost birth, and the child cannot be born again on other members | None is lost. The node does not serve those namespaces until it gets an empty folder |

Most seeds were put into these kinds by their stories, without a trace of their messages. Some in which a committee never took all its members back, such as 116021996, were not traced.

Of the seeds 120000000..120002000, 5 failed before [objections](lost-history-goes-on-beside-the-present.md) and [the leap of empty copies](empty-copies-make-no-leap.md): one gave a number twice, one led a term twice, and three stalled.
With them 3 stalled, and one of those showed [a move that handed a namespace to a lost child](move-hands-namespace-to-lost-child.md).
