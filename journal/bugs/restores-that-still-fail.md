# Random restores that still fail

Scripts: none
State: fixed

[Decrees](../decrees.md) replaced what these runs tested, and [the runs were rewritten](../random-restores.md). The seeds and tests below are gone with it.

The simulator's random restores found these. Of the seeds 116020000..116023000, 11 failed, and none of those lost a saved write. Of the 4,000 before them, on an earlier build, 9 failed, and one of those gave a number twice.
Each kind has an ignored test in `traps/lost_twice.rs`, `lost_histories.rs`, `lost_births.rs` or `lost_backups.rs`.

| Test | What happens | Saved writes |
|---|---|---|
| `nor_do_two_of_a_lost_child_that_had_another_third_member` | Most members come back from a lost history in which a child had other members, or another parent | The committee waits, since [the third member objects](lost-history-goes-on-beside-the-present.md), and that member has them |
| `a_child_goes_on_when_its_last_holder_is_restored_before_another_has_copied_it` | The parent's log has the birth on record, and no member holds the child | Its namespaces are not served, even with what the backups had |
| `two_backups_of_an_undone_move_go_on_from_the_third_members_log` | Most members come back from a lost history in which the committee had moved | The committee waits, and the third member has them |
| `newcomers_that_one_backup_has_told_of_an_undone_move_can_still_be_seated` | One backup spreads an undone move, and newcomers that have learned it give up their seats | The move hangs. In some seeds the committee was left without a majority |
| `a_member_that_is_vouched_for_gives_up_a_lost_child` | A lost child is given up only while it is gated | The member never catches up, and a committee that needs it waits |
| `a_gateway_that_knows_a_lost_child_finds_a_parent_that_has_moved` | A node never drops a lost birth, and the child cannot be born again on other members | None is lost. The node does not serve those namespaces until it gets an empty folder |
| `a_leader_that_came_back_from_an_undone_move_bears_a_child` | A member whose backup holds an undone move rejoins and leads. It cannot learn its own charter, so it certifies no birth (seed 121104115) | None is lost. A new child's namespaces are not served while it leads. The manual gives such a node an empty folder |

Most seeds were put into these kinds by their stories, without a trace of their messages. Some in which a committee never took all its members back, such as 116021996, were not traced.

Of the seeds 120000000..120002000, 5 failed before [objections](lost-history-goes-on-beside-the-present.md) and [the leap of empty copies](empty-copies-make-no-leap.md): one gave a number twice, one led a term twice, and three stalled.
With them 3 stalled, and one of those showed [a move that handed a namespace to a lost child](move-hands-namespace-to-lost-child.md).

## The seeds 133000000..133008000

Ten are known to have failed on `14e58f4`, which ran the first 2,000 whole, and the six later ones singly after a later build had found them. One gave a number twice and one left saved writes with a child that nobody held, and both are fixed. The rest stall, and were put into kinds by their stories alone.

| Seed | What happened | State |
|---|---|---|
| 133001481 | [A newcomer handed namespaces to a lost child](undone-move-seats-a-newcomer.md) | Fixed |
| 133002974 | [A bare offer spared a lost child](bare-offer-spares-a-lost-child.md), and a number was given twice | Fixed |
| 133001059 | A member that is not gated keeps a lost child | In the table above |
| 133001942 | One node does not serve the namespace of a lost child | In the table above |
| 133002849, 133006882 | A newcomer gives up its seat, and the committee is left without a majority | In the table above |
| 133006969 | Two children are left with one empty replica each | In the table above |
| 133006405 | A newcomer of a move that a restore interrupted keeps its idle replica. Every committee serves | No script |
| 133001895, 133004480 | The simulated operator gives no confirmation to two copies, or no vouch beside a new disk, and the committee waits for it | No script. The operator may be at fault |

Two older seeds were traced and fixed: [120006783](lost-birth-passes-for-its-namesake.md) and [120005468](tombstone-bars-a-reborn-child.md).
With the four fixes, all 8,000 ran again, and only the eight stalls above failed. The storm seeds 133120000..133125000 passed.

Of the seeds 143000000..143004000, on `975ce73`, 10 failed, and were not traced. Nine stalled. In 143002753, five nodes came back from backups of four ages and every node was vouched for. A member that had kept its disk then rejected its leader's batches for skipping or reusing a number, so their entries differed. The judge saw no saved write lost.
The ignored `the_restores_that_have_no_script_yet_keep_it_too` runs those ten and the three above.
