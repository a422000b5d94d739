# Seeds that still fail

Scripts: none
State: open in part

The simulator found these. None lost, doubled or reordered a write. A seed belongs to the build that it ran on, so each kind is kept as a script.

## Traced and fixed

| Seeds | What the judge saw | Cause |
|---|---|---|
| 81040516, 81052621, 81098539, 81039046, 92013471, 92063104, 94011385, 101007037, 101129459, and 4352 on `63996fd` | A private read stays `busy`, or a first entry is never read | [No token suited a doubtful time](private-reads-wait-for-clocks.md) |
| 81067380, 97041405, 97058722 | The terms keep growing | [A link that stalls, or a needed member that rejects every batch](stalling-link-passes-terms.md) |
| 103026322 | Three members never catch up | [A witness's late answer lost a floor](late-witness-loses-floor.md) |
| 103349245 | A first entry is never read while all disks are nearly full | [A full member turned down a catch-up that held no data](full-member-stays-behind.md) |
| 115011655 | The terms keep growing | [A follower doubted each leader for rivals that did no better](patient-leader-delays-failover.md) |
| 118045224 | The terms keep growing | [A drained member forgot its failed handovers](drained-member-retakes-the-lead.md) |
| 118078766 | The terms keep growing | [A member that rejected a batch elected its holders in turn](rejecting-member-elects-in-turn.md) |
| 114018658 | One node's messages to another keep growing | The judge was wrong. A member was taking over 3,000 entries through a window of 512 bytes, and gained all the time. It is now excused while its lag shrinks |
| 97014758 | A creation stays `busy` | [A second ticket](second-ticket-bars-creation.md) |
| 3181873, on 0.3.0 | A first entry is never read | [The parent's leader was too full to follow the child](full-leader-hides-child.md) |
| 3622757, on 0.3.0 | Writes get `disk_full` after healing | [A newcomer got room during its catch-up, and told nobody](restless-leads.md) |

## Not repeated

Seed 102107728 (a policy read stays `busy`) failed on a stale binary whose commit is not known, since Cargo builds the simulator only with `--features marks`. It passes on `96343d9`, and was not traced. Seed 90009082 looked the same.

Seeds 4422, 5668 and 7115662 (the terms keep growing) and 7114382 (an idle network keeps flushing) failed on builds that were not kept. They pass on `5867eda` and `f64c484`, the nearest commits, which shows nothing, and they were never traced in full.
No later seed has had an idle network flush. A search for growing terms let the faults of 20,000 seeds linger, ten times as many as usual, and allowed 9 terms in place of 12. It found none.
`traps/restless.rs` has scripts for the loops that were seen in them: a drained leader whose successor cannot win, and indexes that hang while a needed member must catch up.

## Scripts under other seeds

All scripts ran with `STAGE_SEED` from 1 to 9. That showed one bug, [a lead that chased its writers](lead-chases-writers.md). These others failed under some seeds, and lost nothing.

| Script | Why |
|---|---|
| `a_vouch_ends_with_the_rejoin`, `a_vouch_yields_to_a_later_start` | They wait 1 s for a rejoin, and a connection from before the power cut can take longer to time out |
| `a_node_with_a_new_disk_gets_its_seat_back_by_itself` | The answers to the node's first questions went over its old connections, so it had to wait for its next review |
| `a_lost_charter_unseats_no_restored_member` | It overhears a chain that its gateway is not always sent |
| `no_kind_of_message_has_an_effect_from_a_node_that_may_not_send_it` | In the run that was read, a node told a member of a link that had broken earlier |
| `a_gateway_whose_member_was_the_frozen_leader_hears_of_the_next_leader_at_once` | The election took two terms |
| `a_drained_leader_does_not_hand_over_by_an_old_report` | Without its rule it failed in other words |
| `a_gateway_checks_a_herd_only_as_fast_as_the_leader_takes_it`, `soundings_that_pass_the_ranges_let_no_more_of_them_out` | A count passed its limit. These were not traced |

## What has run

| Seeds | Build | Failed |
|---|---|---|
| 90000000..90060000 | `612dc4d` | 90009082, a policy read that stayed `busy`, which was not traced further |
| 92000000..92060000 and a little more, 93000000..93020000, 94000000..94020000 | Between the fixes to clocks | 92013471, 92063104, 94011385 |
| 96000000..96020000 | With all of those | None |
| 97000000..97060000 | `8e3558f` | 97014758, 97041405, 97058722 |
| 99000000..99020000 | With those fixed | None |
| 100000000..100160000 | `26573a0` | 100035861, 100108859 |
| 101000000..101160000 | `a084f99`, whose nodes are the same | 101007037, 101129459 |
| 103000000..103060000 | With challenges, fresh readings and hosts that pause | 103026322 |
| 103100000..103140000 | `211e63a` | None |
| 103300000..103310000, 103320000..103360000 | `dd7ea27`, or just before it | 103349245 |
| 107000000..107060000 | `96343d9` | None |
| 107200000..107500000 | `af3eb1c` | None |
| 117000000..117040000 | `6a217a0` | 117012125, which `e31a9ab` cures |
| 118000000..118100000 | `8e16d54` | 118045224, 118078766 |
| 123000000..123008000 | Just before `67224eb` was pooled with other fixes | [123001115](longest-copy-waits-for-confirming.md) |
| 125000000..125030000 | `3e6684d` | None |
| 130100000..130105000 | `f0dfbb6` | [130100462](longest-copy-waits-for-confirming.md), which passes without that bug's rule |
| 140000000..140030000 | `c301069` | 140000499, likewise |
| 142000000..142100000 | `975ce73`, whose nodes are those of 0.4.0 | None |
| 310000000..310100000 | `2df3fbe` | Six, which are cured. In two [a member lacked a certified head](member-never-holds-namespace.md) |
| 320000000..320030000 | `7ec3a6b` | 320009858, [a fill below a floor](fills-outlast-rights.md). The host was too busy for the other 70,000 |

In 100035861 and 100108859 a reader stays at 0 after several clocks were a year slow, as in the two that follow them, which were traced.

On `63593a3c`, storms 490000000..490020000 and restores 500000000..500040000 pass. Of restores 480000000..480040000, [480021214](judge-ends-move-too-early.md) failed.

On `1de050b6`, storms 700000000..700020000 pass. Of restores 710000000..710015000, [710011457](plan-misses-moved-committees-loss.md) stalled, and is fixed.
On `fe939df1`, storms 720000000..720040000 pass, and so do restores 730000000..730005000 and 740000000..740007500. The host was too busy for 100,000 of either:
with 32 cores shared with builds and tests, 20,000 storms took 12 to 16 minutes, and 5,000 restores 5 to 14.

On `99757c61`, storms from 810000000 were swept. In 810058444 a first entry is never read, [which is now cured](needed-member-has-no-room.md) for a member that has missed little: while all disks were nearly full, one member of three found rot and got a new disk, and another had no room to catch up, so no majority was left.

Under `STAGE_SEED` 1100, 1200 and so on to 3000, three of its traps fail once each, and have not been cured: `a_long_log_that_comes_through_a_small_window_is_no_loop` (1300), `arrears_wait_at_no_gateway` (2400) and `the_leaders_messages_do_not_grow_with_gateways_that_write_and_read` (3000). `distance_alone_holds_no_reader_back` has failed under 100.

On `65b60282`, storm 950057720 [never stopped flushing](refused-node-keeps-reading-roster.md), and restore 950038169 [could seat no committee](plan-finds-no-node-under-new-key.md). Both are fixed, and kept as scripts.

On `fd3f2a98`, storm 1100018967 stalls. One member of three had been restored from an old copy when a move seated a node whose disk had rotted, so two members lost their data and the committee rightly stopped.
That is more than the promises allow, so a storm now counts a node with such rot against each committee before it restores a member. With only that change, the seed passes on `fd3f2a98`.

Storms 1100000000..1100060000 ran on `fd3f2a98`, and only that one failed. Of restores 1110000000..1110007500, seed 1110005427 fails: a client takes an honest node for a liar, since "it showed 6 entries where there are 7".
[It had staged a limit](emptied-majority-makes-quorum.md). The host was too busy for 100,000 of either.

On `ed545f42`, the 100,000 storms 1210000000..1210100000 all passed, and so did restores 1211000000..1211005000, and 1203011155 and 1203012930, which had stalled beside [the late flush](../lone-write-on-disk.md#why-the-second-flush-is-back).
The outside check passed once on that build, with `--upgrade-from` 0.6.0 and 829,031 saved writes. Of the 820 scripts that should pass, 793 did in one run on a crowded host, and 23 could not be set up, nearly all for lack of older builds.
`sweeps-chase-steady-grants` and `readers-hold-up-writes` missed their times, and passed on a calmer host. `recovered-lot-shuts-out-old-clients` fails as it does on 0.6.0, and `leaderless-child-is-forked` [fails at times](restored-parent-forks-living-child.md).

With no vouch during a change of key, storms 1300000000..1300004000 passed. Of restores 1310000000..1310006000, [1310005079](plan-finds-no-node-under-new-key.md) needed `--seat`.
On `5d4c7d66`, storms 1320000000..1320004000 and restores 1330000000..1330002500 ran. In storm 1320001574 a node went back to the earlier release after the raise, and kept rejecting a catch-up.
In restore 1330000011 the judge was wrong. A node had been put back while it had no seat, so it was still a copy in the seat that a decree then gave it, and the judge counted it as sound.

On `e16a2f89`, storms 1310000000..1310008000 and restores 1311000000..1311002000 passed. On `3bd29fab`, storm 5355 [stalled](deaf-member-holds-timed-writes.md), and is fixed.
