# The known bugs of 0.6.0

A model collected these from the journal and the documents of 0.6.0, apart from the bugs that testers showed with scripts. This is where each stands in 0.7.0, and each links to its account.
A test with hyphens is a script in `bugs/scripts`. One that is marked † shows what is open, and is expected to fail.

## Lost data

| Bug | State | Tests |
|---|---|---|
| [A recovery dropped a survivor's last writes](bugs/recovery-omits-last-half-second.md) | Fixed | `a_recovery_keeps_a_write_that_was_saved_as_the_power_failed` |
| [A replaced majority says `saved` beside an informed node](bugs/replaced-committee-saves-beside-informed-node.md) | Open | `a_lost_majority_waits_for_a_named_decree_however_long_it_takes`† |
| [Rolled-back disks lose writes](bugs/journal-is-restored-in-place.md) | Fixed for files. Open for whole images | `journal-is-restored-in-place`, `nor_are_two_images_from_before_their_seats`† |
| [An operator's false word, or an unmentioned plan, loses writes](bugs/steward-signs-plan-that-ignores-earlier-one.md) | Fixed for plans. Open for overrides | `a_steward_signs_no_plan_that_leaves_out_one_which_its_home_has_signed_or_applied`, `false_vouches_do_not_clear_two_old_archives`† |
| [One entry that no backup holds costs all later ones](bugs/entries-behind-a-gap-are-left-out.md) | Open, with no cure built | `a_plan_keeps_the_entries_after_one_that_no_backup_holds`† |
| [Wide damage to the index passes for one bad byte](bugs/bad-byte-in-index-bars-backup.md) | Fixed for keys, but for 3 cases in 4,617 | `wide_damage_that_passes_for_one_byte_hides_no_key` |
| [A backup without an index lacks annexed entries](bugs/bad-sector-in-index-bars-backup.md) | Open, with no cure built. The backup says so | None |
| [An age that is set later drops writes that followed a pause](bugs/slow-clock-drops-fresh-bids.md) | Fixed, unless the leader fails at once | `nor_does_one_before_the_namespace_has_a_greatest_age` |
| [Catch-up copied the loss of a named ID](bugs/copy-lacks-a-named-id.md) | Fixed | `a_newcomer_gets_a_named_id_that_its_leader_has_lost_among_the_forgotten_ones` |

## Wrong answers

| Bug | State | Tests |
|---|---|---|
| [A resumption reopened a closed auction](bugs/resume-reopens-closed-auction.md) | Fixed | `resume-reopens-closed-auction` |
| [A recovery cut an atomic batch](bugs/cut-batch-is-delivered-twice.md) | Fixed | `cut-batch-is-delivered-twice` |
| [After a recovery, anybody can send a lost write again](bugs/lost-write-lands-in-new-era.md) | Open | `nobody_can_send_a_lost_write_again_in_the_new_era`† |
| [Clocks that are all fast at boot close lots for good](bugs/all-clocks-fast-at-boot.md) | Open. Members cannot tell, and asking outsiders was not built | `clocks_that_are_all_fast_at_boot_take_no_log_time_ahead`† |
| [An entry was both handled and a dead letter](bugs/lettered-entry-is-also-handled.md) | Fixed | `lettered-entry-is-also-handled` |
| [Clients of 0.4.0 and 0.5.0 are misled](bugs/old-client-is-not-told-to-upgrade.md) | Open, since they are released | `old-client-is-not-told-to-upgrade`†, `old-client-never-enters-ageing-log`†, `takeover-makes-old-reader-undo-all`†, `old-auditor-rejects-admins-trim`† |
| [Safari's repeat of a named batch got `conflict`](bugs/randomized-signer-repeats-as-conflict.md) | Fixed | In TypeScript, with a stand-in for Safari |
| [A recovered namespace's floor could fall](bugs/frozen-reader-skips-kept-entries.md) | Fixed | `frozen-reader-skips-kept-entries` |
| [A first `extend` overwrote a racing closing time](bugs/first-extend-undoes-racing-close-at.md) | Fixed. Taking it back leaves the moved close | `first-extend-undoes-racing-close-at` |
| [A lost leave of a catalog counted for its app](bugs/lost-leave-counts-for-app.md) | Fixed | `test_a_lost_leave_of_a_catalog_is_not_repeated_for_its_app` |
| [A bare majority called a namespace absent](bugs/bare-majority-calls-namespace-absent.md) | Fixed | `a_bare_majority_with_a_damaged_member_calls_no_namespace_absent` |
| [`app revoke` exited 5 for good after a trim](bugs/ban-fails-after-relisting.md) | Fixed. Open for listings that were written by hand | `a_ban_from_another_home_succeeds_once_each_lot_is_listed_again`, `a_ban_succeeds_once_each_trimmed_listing_is_made_again`† |
| [A new lot fails a recovered group](bugs/new-lot-fails-recovered-group.md) | Open, since going on could hide a loss | `new-lot-fails-recovered-group`† |
| [An invitation of 8,900 years is refused](bugs/old-long-invitation.md) | Open, and no fix is possible | `an_unused_invitation_of_8_900_years_is_good`† |
| [A shared cursor file missed a lot whose listing was trimmed](bugs/trimmed-catalog-takes-other-apps-places.md) | It was already fixed in 0.6.0 | `test_jobs_that_share_their_cursors_each_get_just_their_own` |

## Security

| Bug | State | Tests |
|---|---|---|
| [A replaced recovery key could take every lot](bugs/replaced-recovery-key-takes-apps-lots.md) | Fixed | `replaced-recovery-key-takes-apps-lots` |
| [A plain revocation in a catalog banned nobody in its lots](bugs/signed-ban-reaches-no-lot.md) | Fixed. Open for bytes that come without their key | `revoke-in-catalog-bans-nobody`, `signed-ban-reaches-no-lot`† |
| [A lost change of recovery keys was only printed](bugs/resume-revives-replaced-recovery-key.md) | Fixed | `resume-revives-replaced-recovery-key` |
| [A leaked operator key could slip a change of key into a plan](bugs/replaced-operator-key-takes-node-in-recovery.md) | Fixed | `replaced-operator-key-takes-node-in-recovery` |
| [An operator can pose as another's node at first contact](bugs/operator-poses-as-another.md) | Open, while URLs without `#KEY` must work | `an_operator_is_not_believed_at_anothers_unlisted_name`† |
| [A nested catalog admitted the outer app's guests](bugs/outer-guest-enters-sellers-catalog.md) | Fixed | `outer-guest-enters-sellers-catalog` |
| [A stranger's listing makes every ban exit 5](bugs/strangers-listing-fails-every-ban.md) | Open, with no cure built | `a_ban_succeeds_beside_a_listing_by_a_key_that_is_banned_itself`† |
| [A carrier keeps a private follow up](bugs/relay-keeps-readers-follow.md) | Cut from 10 minutes to one. No fix ends it | `a_follows_token_lasts_a_minute_unless_its_client_has_very_many`, `relay-keeps-readers-follow`† |
| [Former stewards' keys mislead a new client](bugs/former-steward-misleads-new-client.md) | Open, and no fix is possible | `former-steward-misleads-new-client`† |
| [Signatures went to an untried verifier](bugs/verifier-is-not-tried.md) | Fixed by a trial at each start. It is still not audited | `the_trial_at_a_start_passes_each_verifier_and_catches_faulty_ones` |
| [A demoted inviter's invitations revive with its rank](bugs/regained-rank-revives-invitations.md) | Open, and no fix is possible for those that exist | `an_unused_invitation_stays_void_when_its_issuer_regains_its_rank`† |
| [A hub sees all of a client's namespaces](bugs/hub-sees-other-namespaces.md) | Open, with no cure built | `a_client_that_moves_for_one_committee_keeps_its_other_writes_at_home`† |
| [Erasure missed seatless nodes' archives](bugs/archive-keeps-deleted-payload.md) | Fixed. Nothing can reach backups or retired nodes | `a_deletion_leaves_the_archives_of_nodes_that_have_no_seat_for_it` |
| [One mistyped bare key in 16 passes](bugs/wrong-key-passes.md) | Open, while bare digits must work. Printed keys have a checksum | `no_mistyped_bare_key_passes`† |
| [A thief's backdated tickets count](bugs/replaced-key-backdates-tickets.md) | Open, and no fix spares the customers | `a_ticket_that_a_replaced_key_backdates_does_not_count`† |

## Crashes and hangs

| Bug | State | Tests |
|---|---|---|
| [A restore could seat no committee](bugs/plan-finds-no-node-under-new-key.md) | Fixed | `a_plan_finds_the_nodes_that_answer_only_under_keys_which_the_rosters_backup_lacks` |
| [A storm never stopped flushing](bugs/refused-node-keeps-reading-roster.md) | Fixed | `a_node_that_one_peer_keeps_refusing_does_not_keep_reading_the_roster` |
| [With the roster's committee down, no rebooted majority serves and no repair ends](bugs/cold-start-waits-for-roster.md) | Open. The model refutes each cure | `cold-start-waits-for-roster`†, `repair-waits-for-roster`† |
| [One dead seatless node blocks the roster's moves](bugs/first-joiner-holds-rosters-moves.md) | Open, since the wait guards against old images | `roster-move-waits-for-first-joiner`† |
| [A power cut during a change of key needed a vouch](bugs/old-and-new-keys-count-as-two.md) | Fixed from version 13 on | `power-cut-in-rotate-key-stops-network` |
| [A dormant seat waited at a batch that it found wanting](bugs/dormant-seat-rejects-for-ever.md) | Fixed | `a_dormant_seat_that_finds_a_committed_batch_invalid_gives_way` |
| [Full disks and one new disk left no majority](bugs/needed-member-has-no-room.md) | Fixed for a member that has missed at most 32 MiB | `a_full_member_that_the_others_cannot_do_without_catches_up_from_its_reserve` |
| [Heavy readers stay behind after a fault](bugs/heavy-readers-stay-behind.md) | Open | `what_a_crowd_has_missed_comes_down_its_tree`† |
| [An entry that killed its worker was never counted](bugs/entry-kills-every-worker.md) | Fixed | `entry-kills-every-worker` |
| [A hung batch keeps its shares](bugs/hung-batch-keeps-its-shares.md) | Open | `hung-batch-keeps-its-shares`† |
| [Idle connections shut the proxy](bugs/idle-connections-shut-the-proxy.md) | Fixed | `idle-connections-shut-the-proxy` |
| [After hours of fast clocks, a client's first write is `forgotten`](bugs/log-time-ahead-forgets-new-writes.md) | Open | `a_clients_first_write_is_saved_after_fast_clocks_have_forgotten_their_own_writes`† |
| [A repair waits an hour for a node that was full](bugs/two-small-disks-starve-repair.md) | Open | `a_repair_soon_tries_a_node_that_has_been_given_room`† |
| [A repair waits without end for a stuck learner](bugs/full-newcomer-holds-repair.md) | Open | `a_repair_gives_up_a_learner_that_has_room_and_never_catches_up`† |
| [A node that knows a decree's signers as former stewards needs a new disk](bugs/lost-rotation-bars-returning-node.md) | Open | `a_node_that_knows_the_signers_as_former_stewards_rejoins`† |
| [An interrupted `resume --app` stranded lots](bugs/app-resume-misses-withheld-listings.md) | Fixed | `app-resume-misses-withheld-listings` |
| [A receipt took 2.3 s in a rolling upgrade](rolling-upgrades.md) | Untraced | None |
| [Some traps fail under other seeds, and some tests only now and then](bugs/seeds-that-still-fail.md) | Open in part | Those traps, with `STAGE_SEED` |

## Broken promises

| Bug | State | Tests |
|---|---|---|
| [A dead committee's requests fill a client for 3 s](bugs/dead-lots-readers-fill-client.md) | Open | `a_burst_for_a_committee_that_has_just_frozen_holds_up_no_write_to_another`† |
| [Readers hold up writes for seconds](bugs/starved-node-takes-a-queue-for-none.md) | Open | `readers-hold-up-writes`, which fails only on a starved host |
| [A wave of quiet writes delays its neighbours](bugs/wave-takes-the-auctions-share.md) | Open | `a_wave_of_writes_to_quiet_namespaces_leaves_the_auction_its_share`† |
| [A node holds a ticket's limit once for each committee](bugs/ticket-limit-for-each-committee.md) | Open | `a_node_that_was_away_holds_no_more_than_the_limit`† |
| [A committee of three cannot replace a key](bugs/three-nodes-cannot-replace-a-key.md) | Open where there is no fourth node | `three-nodes-cannot-replace-a-key`† |
| [A later move undoes `ok-to-stop`](bugs/ok-to-stop-ignores-newcomer.md) | Open | `later-move-undoes-ok-to-stop`† |
| [No rolling upgrade had been tested across a change of the links](rolling-upgrades.md) | Fixed. No message has yet changed its encoding | `a_network_under_load_rolls_from_the_previous_version`, `joined_messages_wait_for_the_raise` |

## Costs

| Bug | State | Tests |
|---|---|---|
| [The targets for latency are missed](where-the-time-goes.md) | Open. Deputies are deleted | The benchmarks |
| [A stall of 325 ms deposes a leader](bugs/overload-deposes-a-stalled-leader.md) | Open, as the price of a quick failover | `a_leader_that_overload_stalls_is_kept_though_somebody_waits`† |
| [Slow readers hold their address's room](bugs/slow-crowd-holds-its-addresses-room.md) | Open | `a_slow_crowd_leaves_its_own_address_room_for_a_large_page`† |
| [A stranger slows `recover plan`](bugs/stranger-slows-a-plan.md) | Open | `a_strangers_calls_do_not_slow_a_plan`† |
| [A node takes a third as many follows as 0.5.0](bugs/fewer-follows-than-before.md) | Open | `twelve_connections_have_all_their_follows`† |
| [Deleted namespaces keep seats](bugs/deleted-keep-seats.md) | Open | `deleted-keep-seats`† |
| [A node that is cut off keeps its clients for 2 to 3 s](failover-at-peak.md) | Open | None |
| [TypeScript's bids wait behind its uploads](bugs/backlog-holds-up-own-bids.md) | Open | None |
| [An app of 70,000 namespaces takes seconds and 520 MB](groups.md) | Open | None |
