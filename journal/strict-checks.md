# Making the checks strict again

A model that had not written the code read every change to the tests between `09b51ef6` and `65b60282`. It found that several failing fault tests had been answered by changing the test, and that pinned seeds no longer reached their bugs. This file lists each of its findings, and what became of it.

The strict forms found no loss and no wrong answer. They found [a repair that waited in silence](bugs/repair-awaits-consent-in-silence.md), and one test that could pass without testing anything.
A model that had not made them also read the changes to tests since `65b60282` that their authors had listed. [One script](bugs/recovered-lot-shuts-out-old-clients.md) had been fitted to the wrong old build, and is as it was.

## Judges

| What passed | Outcome |
|---|---|
| The healing vouched for every node during any change of key | It vouches only below version 13, for a committee that a former key leaves without a majority. A mark counts those runs |
| A node that had ever been restored was unsound | That ends at its rejoin. A seat that `status` still shows as a copy counts as harmed |
| A seat under a former key counted as dead | It still does, since the command refuses a change that a committee could not spare. Restores simulate that refusal |
| Restores changed keys only in a whole network | They begin one amid faults, wherever the command would |
| Operators named every unknown node | They forget one in 30% of cases, and only the documented limit excuses what follows |
| An old node that rejected a batch was upgraded at once | It runs on until the faults have ended |
| A refused `apply` upgraded the laggards and ran again | `plan` must name them, and a refused `apply` fails the run |
| In a record, a reader of an app could pass a floor if any recovery followed | The recovery must have lost the trim that set that floor |
| A record changed no policy until every reader had begun | The race is back. A reader must start at entry 1, or at the floor of a trim that was sent before it began |
| An entry that was both handled and dead-lettered was only counted | That fails, unless it was the last batch under its fence and a later fence rejected it |

Each of the record's two new checks has a planted fault for readers and one for groups. A load that held its readers back for 12 s had 24 starts past a trim and four floors that a recovery lost, and passed.

A record with four recoveries then failed an older check: seven readers were told to undo an entry that remained. The entry had been [withheld](withheld-entries.md), and came back with the resumption, as designed. The judge now allows that only for entries that a `Resume` in the final log names as withheld, and only if they were read before it.

## Pinned seeds

Any new draw, and most changes to the nodes, give a seed another story. Dice for each kind of fault would have cured only the first cause, so the pins are deleted, and each fault of the product has a directed test.

| Seeds | Test |
|---|---|
| Storm 320009858 | `a_gateway_that_has_not_heard_of_a_revocation_a_trim_or_a_deletion_fills_nothing` |
| Storms 420067197 and 420074971 | `a_session_is_not_refunded_for_what_a_closed_one_of_its_number_had_asked`, which is new |
| Storm 420095735, restore 420037116 | `a_later_members_signature_is_in_no_earlier_batchs_certificate` |
| Storm 440019104 | `a_leader_makes_no_batch_behind_a_rejoin_that_its_clearance_has_just_appended`, which is new |
| Storm 950019215 | `a_dormant_seat_that_finds_a_committed_batch_invalid_gives_way`, which is new |
| Restore 835 | `a_plan_seats_no_heir_whose_old_disk_knows_nothing_of_its_key` |
| Restores 711289, 720877 and 721336 | `a_running_member_whose_index_lags_does_not_show_that_a_saved_write_never_was` and `a_survivors_last_write_is_kept_though_no_backup_has_a_roster`, which are new. Each failed with its fix taken out |
| The other restores from 420000000 on | [Those of their causes](bugs/restores-that-still-fail.md) |
| Restore 440018880 | `no_floor_waits_for_a_namespace_that_is_forgotten` |
| Restore 440082379 | `a_new_eras_answer_that_waits_behind_an_old_one_is_no_lie` |
| Restore 510005899 | `a_read_from_the_floor_that_ended_the_last_hears_of_a_loss` |
| Restore 710011457 | `a_remembered_decree_does_not_hide_the_loss_of_a_committee_that_a_later_one_has_kept`, which is new |
| Restore 1110005427 | `nor_are_two_copies_from_before_their_seats` |
| Storm 1100018967, restores 1115, 450013346, 450036919, 480021214 and 1330000011 | None. The faults were the simulator's |
| Thirteen restores from 133000000 on | None. They had failed under [a design that is deleted](scenarios-of-restores.md) |

The fault of storm 440019104 was the hardest to aim at. Raft must append an entry between a replica's `advance` and its batch, which only a clearance does, and a checked write must arrive in that very turn. A write that waits for a full pipeline does not do.

## Rules and traps

| What had changed | Outcome |
|---|---|
| 21 `needs` had become `holds` | Three switches are back and one is new. The logic of `aims_wait_for_their_pins` is deleted, so it needs none |
| Rules had no trap | `rules.rs` fails on any. `core.trims_follow_the_births` is deleted, since `check_op` makes the same test on the next line |
| A lifted retention was guarded only beside a backstop | It is lifted while the leader asks for the others' floors. Holding the followers' reads failed, since that ends the lead |
| So were a revoked reader's arrears | No member sends the stream its gap |
| So was a relay's forgery | Large pages first use up the gateways' checks of their member |
| Some traps never dropped a page | Each runs both ways. With pages dropped, only its waits and gaps are excused |
| A trim's burst of bids was paced | Both forms run |
| `Heads` was left out of a write's cost | It counts |
| Three traps of mixed versions were deleted | Nothing was to be done |

Four rules are removed only as another's backstop, and no test fails without them alone. Three affect only cost or placement: `core.few_namespaces_sleep_late`, `core.followers_count_silence` and `core.leaders_recall_their_distances`.
The fourth is `core.eras_do_not_mix`. Neither 150 restores nor a script in which an old leader reaches a survivor failed without it, and what stops that leader was not traced.

## Scripts and clients

| What had changed | Outcome |
|---|---|
| TypeScript's test of a backlog had 280 s | Its clock stands while the real node works, and it may take three times the least number of round trips. It took 68 for 50, and 669 with the brake's release broken |
| `two-small-disks-starve-repair` had a new layout | The old one is `repair-awaits-consent-in-silence`. It failed, and is fixed |
| `corrected-extend-keeps-lot-open` sets the time itself | The guarantees list that as a limit |
| Two scripts let a guest into a nested catalog | [The catalog's mark](ordering-sweeps.md#the-catalogs-mark) had made both strict again, and they pass |
| `old-client-cannot-read-overseen-lot` was retired | It ran once on folders that `09b51ef6` had stored. Clients of 0.6.0 and 0.7.0 read the lot. One of 0.5.0 cannot decode its signed entry, and calls the node a liar. No release makes such a lot |

TypeScript's test of a slow node delayed receipts by 2 s, which is just when a client leaves. It then went on at an honest node, where it could not fail. The delay is now 1.5 s, and the client must stay.

## What nothing ran

| What | Outcome |
|---|---|
| The bug scripts, and the shipped binary | CI runs those of `bugs/in-ci.txt` on the release binary, and then the outside check at a busy rate |
| The IFMA verifier | [A node tries it at each start](bugs/verifier-is-not-tried.md), and the tests say when they skip it |
| Steering in storms | `most_gateways` is 2 in half of the busy plans. Clients moved in 72 of the first 8,000 storms, and none of those failed |
| Steering in restores, and hubs on links under load | Only `outside/run --hubs` runs hubs, on demand |
| A change of threads during a fault | No test aims at one, or shows that one has happened |

## A fault of the simulator

Each long message on a thin link began its own series of notices that it was under way, and none ended while the link was busy. A long copy thus looked like a storm of messages. A link now has one series, as a real connection does.

TypeScript's test of a backlog at first counted its clock's steps, which also pass while a crowded host signs, and failed once with 165 of 150. It now counts rounds of answers: 54 to 60 on two crowded cores, and 223 with a planted fault. Nobody else has read that change.
