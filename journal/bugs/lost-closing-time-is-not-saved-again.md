# A lost later closing time could not always be saved again

Scripts: none
State: fixed

A model found it while it fixed [the silent loss of such a time](resume-drops-later-closing-time.md). If the earlier time has passed, only the owners' own lost change can keep the namespace open, since every new one is refused as `closed`. The leader could not save one that expected a number or waited for lost data, so the owners could only close the namespace. A takeover failed in the same way if such a change had named its key.

If only lost bids had extended the lot until the change's stamp, the leader saves it at the last moment at which the recovered log is open. The test is `test_a_lost_closing_time_stands_although_only_a_lost_bid_had_kept_the_lot_open`.

| Option for the rest | Verdict |
|---|---|
| Fill the numbers | It takes entries that nobody signed |
| Have the owners sign it anew, to land under an earlier stamp | A frozen namespace would take a second kind of write, in each client, and a change of leader between the two would lose the last chance |
| **Let that change land out of its turn** | Chosen. Its conditions were met once, by entries that are lost |

It holds only for a change of the closing, the owners or the recovery commitment. A follower takes it only among withheld entries. An auditor takes it only if nothing but changes follow until the entry that begins an era. Such a log needs clients of 0.7.0 anyway.

The tests are `test_a_lost_closing_time_stands_although_it_expected_a_number`, `a_takeover_saves_the_change_that_named_its_key_although_that_waited_for_lost_data` and `an_audit_takes_a_closing_time_out_of_its_turn_only_just_before_an_era_begins`.

Nothing is saved again below network version 13, or where the log ends inside an atomic batch. `resume` then names the change, and the owners can only close the namespace.
