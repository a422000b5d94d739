# Bugs

Each file says who found a bug, how it showed, its cause, the fix, the test and the cost. The scripts are in [`bugs/`](../../bugs/README.md). A file whose bug is fixed also names any limit that is left.

## Open for lack of time

| Bug | Scripts |
|---|---|
| [A first `--extend` ignores the data before it](late-extend-ignores-last-bid.md) | `late-extend-ignores-last-bid` |
| [A plan that was never applied has a later one replace a whole committee](abandoned-plan-replaces-whole-committee.md) | `abandoned-plan-replaces-whole-committee` |
| [A recovery drops a killed survivor's last batches, and archives none of them](killed-survivor-loses-last-batches.md) | `killed-survivor-loses-last-batches` |
| [`--arrive` serves any copy from before 0.5.0](arrive-serves-old-copies.md) | `arrive-serves-old-copies` |
| [An outsider on a new disk stalls the roster's cold start, and `status` says to start it](new-disk-outsider-stalls-cold-start.md) | `new-disk-outsider-stalls-cold-start` |
| [`--arrive` serves any copy from before 0.5.0](arrive-serves-old-copies.md) | `arrive-serves-old-copies` |
| [`may-write` says yes in a frozen namespace](may-write-ignores-freeze.md) | `may-write-ignores-freeze` |
| [A client of 0.4.0 is not told to upgrade](old-client-is-not-told-to-upgrade.md) | `old-client-is-not-told-to-upgrade` |
| [A follower's fills outlast a revocation or a trim](fills-outlast-rights.md) |  |
| [Deleted namespaces keep their own committees](deleted-keep-seats.md) | `deleted-keep-seats` |

## Open after a failed attempt

| Bug | Scripts |
|---|---|
| [Members that all boot with fast clocks take log time ahead](all-clocks-fast-at-boot.md) |  |
| [A very long invitation of 0.2.0 was read as one of 0.3.0](old-long-invitation.md) | `old-long-invitation`, `old-use-lost-at-upgrade`, `old-use-splits-members`, `old-use-via-0.3.0-stalls`, `old-use-split-by-0.3.0` |

## Fixed

| Bug | Scripts |
|---|---|
| [`may-write` exits 0 after a soft close whose last data has been dropped](may-write-misses-soft-close.md) | `may-write-misses-soft-close` |
| [After a move, the former members' nightly job replaces the last good backups](move-lets-empty-backup-replace.md) | `move-lets-empty-backup-replace` |
| [An app's cursor forgets where `--from next` began](app-cursor-forgets-its-start.md) | `app-cursor-forgets-its-start` |
| [`status` advises a vouch that nodes which have just arrived refuse](status-asks-arrivals-to-vouch.md) | `status-asks-arrivals-to-vouch` |
| [After a change of members, an empty backup still replaces the last good one](repair-lets-empty-backup-replace.md) | `repair-lets-empty-backup-replace` |
| [A lost node returns with an earlier decree of a higher era, and stops the present one](lost-node-brings-higher-era.md) | `lost-node-brings-higher-era` |
| [A repeated `recover apply` says to plan again over its own half-loaded seed](repeated-apply-says-plan-again.md) | `repeated-apply-says-plan-again` |
| [A recovery that loses nothing brings back erased entries](recovery-revives-erased-entries.md) | `recovery-revives-erased-entries` |
| [A gateway that sends 48 kB a second can keep a TypeScript client whose write it swallows](flooding-gateway-keeps-typescript.md) | `flooding-gateway-keeps-typescript` |
| [An outsider on a new disk stalls the roster's cold start, and `status` says to start it](new-disk-outsider-stalls-cold-start.md) | `new-disk-outsider-stalls-cold-start` |
| [The nightly job replaces the last good backup with an empty one](empty-backup-replaces-last-copy.md) | `empty-backup-replaces-last-copy` |
| [A second plan takes a half-loaded seed for all that the nodes held](second-plan-takes-half-a-seed.md) | `second-plan-takes-half-a-seed` |
| [`recover apply` replaces a committee that has come back](apply-replaces-returned-committee.md) | `apply-replaces-returned-committee` |
| [A recovery dropped a killed survivor's last batches](killed-survivor-loses-last-batches.md) | `killed-survivor-loses-last-batches` |
| [A gateway waited a whole review to find the roster's new leader](gateway-asks-nobody-after-newcomer.md) |  |
| [Two decrees could share an era](two-decrees-share-an-era.md) |  |
| [A committee without a majority throttles the readers of others](dead-committee-throttles-readers.md) | `dead-committee-throttles-readers` |
| [A full member that misses a deletion is left behind](full-member-misses-deletion.md) | `full-member-misses-deletion` |
| [A client with two URLs, of which one stays down, is not told that a restore has shortened its log](dead-second-url-hides-restore.md) | `dead-second-url-hides-restore` |
| [A running client that knows a move which a restore has undone stops at the next move](client-keeps-lost-move.md) | `client-keeps-lost-move` |
| [With one member down, writes filled another's disk until it exited](absent-member-counts-as-room.md) | `absent-member-counts-as-room`, `slow-member-fills-neighbours-disk` |
| [A copy of a TypeScript writer's write can pass an earlier one](copied-write-passes-earlier.md) | `copied-write-passes-earlier` |
| [One operator could take a namespace for itself](operator-takes-namespace.md) | `operator-takes-namespace` |
| [A cursor passed entries that only reached a pipe](cursor-passes-dead-consumer.md) | `cursor-passes-dead-consumer` |
| [The example auction told its bidders things that were not so](auction-page-misleads.md) |  |
| [The console and `status` said things that the log did not](console-disagrees-with-the-log.md) |  |
| [A restore stalls if the survivor was half way through copying a trimmed namespace](half-copied-trim-stalls-restore.md) |  |
| [A leader's unfinished copy reaches only one of two restored members](copy-reaches-one-of-two.md) |  |
| [Overload deposes a leader at its first long stall](overload-deposes-a-stalled-leader.md) |  |
| [Retired nodes that run again hold up clients, and mislead `status`](retired-node-holds-clients.md) | `retired-node-holds-clients` |
| [An intact roster tells every node of a move that another committee's restore has undone](roster-keeps-undone-move.md) |  |
| [Handovers of a lost history erased a restored committee](lost-charter-erases-restored-committee.md) | `lost-charter-erases-restored-committee`, `gateway-keeps-lost-child` |
| [One backup with the longest log stopped a committee until it was confirmed](longest-copy-waits-for-confirming.md) |  |
| [A member that missed a move kept the payloads for ever](absent-member-keeps-data.md) | `absent-member-keeps-data` |
| [Two stalls had no advice that could be followed](advice-that-leads-nowhere.md) | `status-cites-missing-section` |
| [`app grant` said "saved" of a grant that had fallen](app-grant-says-saved-after-fall.md) | `app-grant-says-saved-after-fall` |
| [Entries that had aged out were served for up to 47 s](busy-retentions-run-late.md) | `busy-retentions-run-late` |
| [One reader's wait let others read what had aged out](respite-serves-aged-entries.md) | `respite-serves-aged-entries` |
| [Readers that caught up together took gigabytes](catching-up-readers-fill-memory.md) | `catching-up-readers-fill-memory` |
| [Two decrees of one era barred every later recovery](rival-decrees-bar-recovery.md) |  |
| [A change of stewards after the last backup barred the roster's recovery](rotation-bars-recovery.md) |  |
| [A ticket's limits were passed several times over](ticket-limit-overshoots.md) | `ticket-limit-overshoots` |
| [Dropped payloads stayed on the disks](dropped-payloads-stay.md) | `dropped-payloads-stay` |
| [A returning member's backlog overflowed its link](backlog-breaks-link.md) | `backlog-breaks-link` |
| [Backups that had no mark were taken for originals](backup-before-first-start-forks.md) | `backup-before-first-start-forks` |
| [A parent was copied onto a lost child's entries when its offer was too long to list the children](bare-offer-spares-a-lost-child.md) |  |
| [Lines that ended in a carriage return alone were saved as one entry](bare-returns-saved-as-one.md) | `bare-returns-saved-as-one` |
| [One bidder used up an app's ticket for good](bidder-burns-quota.md) | `bidder-burns-quota` |
| [A block was confirmed before it was on disk](block-is-confirmed-before-it-is-saved.md) | `block-is-confirmed-before-it-is-saved` |
| [A voter that was catching up when the others were lost kept entries that no restored log had](broken-catch-up-keeps-lost-entries.md) |  |
| [A container with a slow disk lost its lock while it ran, and erased another's cursor](busy-container-loses-lock.md) | `busy-container-loses-lock` |
| [A busy container took a lock whose holder was alive](busy-container-takes-live-lock.md) | `busy-container-takes-live-lock` |
| [In a busy namespace, `ns set` undid another command's placement](busy-set-undoes-placement.md) |  |
| [A move that was called off went on](called-off-move-goes-on.md) | `called-off-move-goes-on`, `follower-misses-held-move`, `called-off-move-returns-with-its-leader` |
| [A member that caught up past a trim counted too little for the app](caught-up-member-counts-less.md) |  |
| [TypeScript kept a node that froze between a page and its charter](charter-wait-keeps-frozen-node.md) |  |
| [A gateway that passed on entries kept a TypeScript client whose write it swallowed](chatty-gateway-keeps-typescript.md) | `chatty-gateway-keeps-typescript` |
| [A living child was copied onto the entries of another history](child-copied-onto-lost-entries.md) |  |
| [The cleaner filled the disk, or did not empty it](cleaner-fills-disk.md) | `cleaner-fills-disk`, `reserve-eaten-by-garbage`, `trims-starve-cleaner` |
| [A majority that restarted with fast clocks took log time ahead for good](clock-jump.md) | `clock-jump` |
| [TypeScript's outbox and store lost writes and cursors](close-skips-outbox.md) | `close-skips-outbox`, `resigning-empties-outbox`, `full-disk-truncates-store` |
| [A call that met the end of its client could wait for ever](close-strands-a-call.md) |  |
| [After a retention, `first_seq` was wrong and the console's page was blank](console-blank-after-retention.md) | `console-blank-after-retention` |
| [The console called every committee healthy while one was dead](console-misses-dead-committee.md) | `console-misses-dead-committee`, `console-loses-dead-committee` |
| [A container's own uptime made a right clock look as if it had jumped](container-uptime-looks-like-a-jump.md) | `container-uptime-looks-like-a-jump` |
| [Containers that shared a folder erased each other's cursors](containers-undo-saves.md) |  |
| [A member that copied a trimmed namespace did not count it](copied-namespaces-not-counted.md) | `copied-namespaces-not-counted` |
| [Copies elected each other when a present leader stepped down](copies-elect-each-other-after-a-leader.md) |  |
| [A node in a crash loop fired no alert](crash-loop-fires-no-alert.md) |  |
| [A ticket could not be used while the roster's committee was down](create-needs-the-roster.md) | `create-needs-the-roster` |
| [`ns create` on a lot that existed wiped settings that it was not given](create-wipes-other-limit.md) | `create-wipes-other-limit` |
| [`fate` called the ID of an unfinished `ns create` saved](creation-id-says-saved.md) | `creation-id-says-saved`, `app-creation-id-says-saved`, `fate-misreads-named-id` |
| [A test of Ctrl-C waited for ever in a background job](ctrl-c-test-hangs.md) |  |
| [A reader's cursor outlasted the entries that it had passed](cursor-outlasts-output.md) | `cursor-outlasts-output` |
| [The test of a damaged disk failed now and then](damaged-disk-test.md) |  |
| [A dead member stayed while the lead kept moving](dead-member-stays.md) | `dead-member-stays` |
| [`keelway dev` could not reopen a network with a retired node](dev-after-retire.md) | `dev-after-retire` |
| [A test's ports were taken while its nodes were down](dev-ports-taken.md) |  |
| [A client never settled on the nodes that worked](dial-leader-livelock.md) | `dial-leader-livelock`, `one-name-first-address` |
| [A move hung on a dismissed learner](dismissed-learner-hangs-move.md) | `dismissed-learner-hangs-move` |
| [`node doctor` blamed a right clock in a tie](doctor-blames-right-clock.md) | `doctor-blames-right-clock`, `doctor-blames-both-right-clocks` |
| [A drained member took the lead back after each handover](drained-member-retakes-the-lead.md) |  |
| [One clock that had drifted slow let a bid land after the close](drifting-clock-late-bid.md) | `drifting-clock-late-bid` |
| [Each new term lets more data onto a full member](each-term-spends-full-members-share.md) | `each-term-spends-full-members-share` |
| [A term was led twice when the restored members held nothing of the committee](empty-copies-make-no-leap.md) |  |
| [One member's backup revived a move that a restore had undone](empty-votes-revive-a-lost-move.md) |  |
| [TypeScript's connect failed at once with a very long time-out](endless-timeout-fails-at-once.md) | `endless-timeout-fails-at-once` |
| [A follow got private entries after its token had expired](expired-follow-gets-entries.md) | `expired-follow-gets-entries` |
| [`export` gave up while a large lot was trimmed steadily](export-fails-under-steady-trims.md) | `export-fails-under-steady-trims` |
| [An export with its first bids cut out verified](export-without-its-first-bids-verifies.md) | `export-without-its-first-bids-verifies` |
| [A mark that could not be renewed hid a restore](failed-mark-hides-a-restore.md) |  |
| [One failed sign-up ended the example auction](failed-sign-up-ends-auction.md) |  |
| [A backup of 0.3.0 passed for the original after a first start that failed](failed-start-hides-old-backup.md) | `failed-start-hides-old-backup` |
| [The roster's list of operators disagreed with its policy](fallen-operator-stays.md) | `fallen-operator-stays`, `former-steward-retires-all-founders`, `fallen-founders-lose-seats`, `operator-bars-fallen-founder`, `trimmed-roster-freezes-fold` |
| [An interrupted `fallocate` was taken for a failed disk](fallocate-interrupted.md) | `fallocate-interrupted` |
| [Members that could elect nobody made a patient leader step down](false-rivals-end-patience.md) |  |
| [Rows that were wrong under sound checksums caused overflows and loops](false-rows-panic.md) |  |
| [Disks that turned up after a recovery revived the replaced committee](found-disks-revive-replaced-committee.md) | `found-disks-revive-replaced-committee` |
| [A spare that crashed while it was copying stopped all later repairs](crashed-spare-never-repairs.md) | `crashed-spare-never-repairs` |
| [The leads of namespaces' own committees were never evened out](own-committees-keep-one-leader.md) | `own-committees-keep-one-leader` |
| [A member never came to hold a namespace's certified head](member-never-holds-namespace.md) |  |
| [A distant member never caught up with namespaces under a retention](far-member-never-catches-up.md) | `far-member-never-catches-up` |
| [A very distant member trailed a hot namespace that has a retention](far-member-trails-trimmed-ids.md) | `far-member-trails-trimmed-ids` |
| [Two distant members never elected a leader](far-members-never-elect.md) | `far-members-never-elect` |
| [A time that had once been too fast let TypeScript revive a bid after a sleep](fast-time-hides-sleep.md) | `typescript-name-hides-sleep` |
| [`fate` said "never will be" of a saved change that a former owner had signed](fate-denies-former-owners-change.md) | `fate-denies-former-owners-change` |
| [`fate` denied a saved proposal to a key that had not signed it](fate-denies-others-proposal.md) | `fate-denies-second-signer` |
| [`fate` said "saved" of a proposal that had stopped half way](fate-of-half-a-proposal.md) | `fate-of-half-a-proposal` |
| [`fate` denied saved writes](fate-signer-after-trim.md) | `fate-signer-after-trim`, `fate-never-of-owners-write`, `fate-says-not-so-far-during-trim` |
| [A new client's first pages buried the charter that they needed](first-pages-bury-their-charter.md) | `first-pages-bury-their-charter`, `python-pages-bury-their-charter` |
| [After an upgrade from 0.2.0 the floor went backward](floors-fall-after-upgrade.md) |  |
| [Members dropped entries on one member's word](floors-on-one-members-word.md) | `far-voter-stalls-catch-up` |
| [An open follow outlasted its token after the members were paused](follow-outlasts-token-after-pause.md) |  |
| [Sixteen connections took all the room for follows](follow-room-taken.md) | `follow-room-taken` |
| [Python dropped writes that a call had taken, or exited 0 after they failed](forkserver-drops-writes.md) | `forkserver-drops-writes`, `async-write-not-taken` |
| [A node that stopped over damage started again, and passed for healthy](found-damage-forgotten.md) | `found-damage-forgotten` |
| [Two founders could have names that differ only in case](founders-differ-in-case.md) | `founders-differ-in-case` |
| [A container that was frozen in the middle of a save erased another's cursor](frozen-container-undoes-save.md) | `frozen-container-undoes-save` |
| [A birth was never certified](full-leader-hides-child.md) | `full-leader-hides-child`, `catch-up-refused-for-ever` |
| [Data got `disk_full` for 37 s after a majority had room](full-leader-outstays-room.md) | `full-leader-outstays-room` |
| [A full member kept changes of policy that a restore had lost](full-member-keeps-lost-policy.md) |  |
| [A member that was too full to follow kept a moved namespace for ever](full-member-keeps-moved-data.md) | `full-member-keeps-moved-data`, `small-disk-is-refilled-for-ever` |
| [A full member that had missed no data never caught up](full-member-stays-behind.md) |  |
| [A newcomer whose disk filled held a repair for good](full-newcomer-holds-repair.md) | `full-newcomer-holds-repair` |
| [Full disks kept operators from adding a node](full-roster-bars-new-disk.md) | `full-roster-bars-new-disk`, `full-disks-bar-the-cure` |
| [After a restore, a node kept a roster that the network had lost](gateway-keeps-lost-roster.md) | `gateway-keeps-lost-roster` |
| [A member that half served was never left](half-serving-member-stays.md) |  |
| [A reader that was revoked just after a handover missed the last bids](handover-hides-last-bids.md) | `handover-hides-last-bids` |
| [Each look-up of a long policy with few keys stalled its committee](heavy-policy-stalls-neighbours.md) | `heavy-policy-stalls-neighbours` |
| [A member that had just been held at `version = 1` was given an entry that it rejects](held-version-is-missed.md) | `held-version-is-missed`, `repair-loses-the-pin` |
| [A read through the proxy in HTTP/1.0 looked whole when it was cut short](http-1-0-read-looks-whole.md) |  |
| [An HTTP reader of large entries got nothing through a slow gateway](http-large-entries-starve.md) | `http-large-entries-starve` |
| [HTTP never answered `predecessor_missing`](http-predecessor-missing.md) | `http-predecessor-missing` |
| [`node init` saved flags that the node could not run on](init-saves-useless-flags.md) | `old-log-level-stops-node` |
| [The certificate's alert missed an issuer that expires first](issuer-expires-unseen.md) |  |
| [Tickets were in no log, and any operator's replaced any other's](kill-forgets-ticket.md) | `kill-forgets-ticket`, `old-ticket-stops-bids-after-failover`, `any-operator-stops-any-app`, `removed-operators-tickets-live`, `slow-leader-drops-tickets`, `rivals-ticket-comes-first`, `rival-stops-app-after-upgrade` |
| [A member that was killed as it forgot a namespace kept a lost history's floor](kill-keeps-lost-floor.md) |  |
| [A full member that was killed is left behind for data that it holds](killed-full-member-stays-behind.md) | `killed-full-member-stays-behind` |
| [After a kill, TypeScript's outbox let a later ordered write land without an earlier one](killed-outbox-breaks-order.md) | `killed-outbox-breaks-order` |
| [A lagging member shunned every leader of a log whose time had run ahead](lagging-member-shuns-fast-log.md) |  |
| [One large write set off a storm of elections](large-write-deposes.md) | `large-write-deposes` |
| [TypeScript left a healthy node just after a large write had crossed a slow link](large-write-leaves-its-node.md) |  |
| [A follow that began after a trim got the trimmed payloads](late-follow-gets-trimmed-entries.md) | `late-follow-gets-trimmed-entries` |
| [A child kept lost entries when it got its leader late](late-leader-leaves-lost-entries.md) |  |
| [A late answer from a witness cost two members their floor](late-witness-loses-floor.md) |  |
| [A busy committee's lead passed back and forth without end](lead-chases-writers.md) |  |
| [A full link was taken for distance](lead-circles-under-load.md) | `lead-circles-under-load` |
| [`--arrive` served old copies if it was left in a start command](arrive-serves-old-copies.md) | `arrive-serves-old-copies` |
| [`--arrive` took a folder whose copying was interrupted](half-copied-folder-arrives.md) | `half-copied-folder-arrives` |
| [Folders that were left on old hosts formed a second committee](left-behind-folders-fork.md) | `left-behind-folders-fork`, `unheard-old-folders-fork` |
| [A guest's second line could be told `not_writer`](lines-lose-their-invitation.md) |  |
| [A reader of a list stopped for ever beside idle readers](list-reader-hangs-beside-idle-readers.md) | `list-reader-hangs-beside-idle-readers` |
| [Nodes that never ran split the network's committees](listed-nodes-split-committees-for-ever.md) | `listed-nodes-split-committees-for-ever` |
| [Keyless look-ups broke links between nodes](locate-breaks-links.md) | `locate-breaks-links` |
| [A stalled reader of the log froze the node](log-reader-stalls.md) | `log-reader-stalls` |
| [Each read of a namespace with a long policy stalled its committee](long-policy-wakes.md) | `long-policy-wakes` |
| [A change of several entries had no true outcome or ID](long-revocation-half-done.md) | `long-revocation-half-done`, `fate-of-half-a-change`, `long-grant-ids-differ`, `old-set-repeat-lands-again` |
| [Entries of a history that a restore had lost replaced saved writes](lost-backup-replaces-saved-writes.md) | `lost-backup-replaces-saved-writes`, `newcomers-keep-lost-history`, `staggered-backups-never-restore`, `discard-erases-children`, `lost-backup-brings-lost-child`, `discard-waits-for-dead-parent`, `warming-blocks-discard` |
| [A lost birth passed for that of a new child of the same name](lost-birth-passes-for-its-namesake.md) |  |
| [After a restore, namespaces went to a child that nobody held](lost-birth-strands-namespace.md) | `gateway-keeps-lost-child` |
| [A restart let a lost child's move in](lost-child-moves-in-after-a-restart.md) |  |
| [A lost child's entries spread through its parent, and replaced saved writes](lost-child-spreads-by-witness.md) | `lost-backup-brings-lost-child` |
| [Confirmed backups of an undone history went on beside the present one](lost-history-goes-on-beside-the-present.md) | `crash-backup-passes-over-objection`, `lost-backup-brings-lost-child` |
| [A new node could not join a roster that was restored while it waited](lost-roster-bars-a-new-node.md) |  |
| [One lost sounding left a gateway's ranges uncounted for good](lost-sounding-uncounts-ranges.md) |  |
| [A newcomer that a lost history had dismissed could not take the same seat again](lost-tombstone-bars-newcomer.md) |  |
| [A node could have searched for a key that got another gateway's answers](manifest-names-too-short.md) |  |
| [One connection's follows froze a node](many-follows-freeze-node.md) | `many-follows-freeze-node` |
| [A client with very many follows never resumed](many-follows-never-resume.md) | `many-follows-never-resume`, `dead-committee-holds-up-list` |
| [A reader of many namespaces passed the memory budget](many-lots-pass-budget.md) | `many-lots-pass-budget` |
| [Many retentions made every retention late](many-retentions-run-late.md) | `many-retentions-run-late` |
| [A member on a thin link never caught up, if its committees had different leaders](many-sources-restart-copies.md) | `many-sources-restart-copies` |
| [`ns move` did not look at where the committee was going](move-back-is-ignored.md) | `move-back-is-ignored`, `move-to-drained-waits-for-ever` |
| [`ns move` failed when a restarted node took the lead](move-fails-on-stale-admin-token.md) | `move-fails-on-stale-admin-token` |
| [A move after a restore handed a namespace to a child that nobody held](move-hands-namespace-to-lost-child.md) |  |
| [`ns move` did not pin its members](move-is-undone.md) | `move-is-undone`, `move-in-place-not-kept` |
| [Named writes ended `unknown` before they were in TypeScript's outbox](named-writes-miss-outbox.md) | `named-writes-miss-outbox` |
| [A member at a new address never caught up](new-address-deadlocks-committee.md) | `new-address-deadlocks-committee` |
| [A gateway that started first never learned the others' new addresses](new-addresses-strand-gateway.md) | `new-addresses-strand-gateway` |
| [A full node that got a larger disk did not get its seats back](new-disk-loses-seats-to-one-site.md) | `new-disk-loses-seats-to-one-site` |
| [A joined node with a new disk never got its seats back](new-disk-never-replaced.md) | `new-disk-never-replaced` |
| [A new disk scattered a moved namespace](new-disk-scatters-moved-namespace.md) | `new-disk-scatters-moved-namespace` |
| [A move whose leader changed early was finished without its pin](new-leader-moves-unpinned.md) | `move-loses-pin-at-restart`, `renewed-pin-reaches-held-member` |
| [A newcomer whose backup held a lost child took a namespace from the whole network](newcomer-with-lost-child-strands-namespace.md) | `crash-backup-passes-over-objection` |
| [Cursors from before the first entry were wrong](next-cursor-has-no-root.md) | `next-cursor-has-no-root`, `future-start-false-alarm`, `earliest-cursor-trimmed`, `earliest-follow-fails-on-trim` |
| [A follow from `next` that waited for its namespace missed the first bids](next-with-wait-skips-first-bids.md) | `next-with-wait-skips-first-bids` |
| [`node init` saved settings that it refused, and other commands did not read them](node-commands-and-their-settings.md) |  |
| [`ns set --max-size` put back an age that had just been lifted](ns-set-restores-lifted-retention.md) | `ns-set-restores-lifted-retention`, `three-sets-restore-retention` |
| [Three commands reported a sent change as never sent, or not at all](null-id-lands.md) | `null-id-lands`, `submit-ignores-first-signal` |
| [A proposal with a later number put back a lifted age](numbered-proposal-restores-retention.md) | `numbered-proposal-restores-retention` |
| [Every numeric ID was the same ID in TypeScript](numeric-ids-collide.md) | `numeric-ids-collide` |
| [Two operators were still both told that they may stop](ok-to-stop-ignores-newcomer.md) | `ok-to-stop-ignores-newcomer`, `ok-to-stop-unreached-node`, `ok-to-stop-forgets-notice` |
| [`ok-to-stop` approved an outage in four ways](ok-to-stop-namesake.md) | `ok-to-stop-namesake`, `ok-to-stop-many-seats`, `ok-to-stop-only-bridge`, `ok-to-stop-mixed-releases`, `ok-to-stop-silent-leader` |
| [A backup from before 0.4.0 that was written back in place passed for the original](old-backup-in-place-forks.md) | `old-backup-in-place-forks`, `old-backup-without-token-forks` |
| [What a leader had said before a restore let in a charter that the restore had undone](old-claim-lets-lost-charter-in.md) |  |
| [The folder on a moved node's old host ran as a duplicate for ever](old-host-twin-never-exits.md) | `old-host-twin-never-exits` |
| [A note on a node's old host made a known copy count at once](old-hosts-note-hides-copy.md) | `old-hosts-note-hides-copy` |
| [An old proposal closed a lot at once](old-proposal-closes-lot-at-once.md) | `old-proposal-closes-lot-at-once` |
| [A setting that 0.2.0 accepted barred every new member of the roster's committee](old-roster-setting-bars-members.md) | `old-roster-setting-bars-members` |
| [One gateway could end a client's follows as `diverged`](one-gateway-says-diverged.md) | `one-gateway-says-diverged` |
| [One anonymous GET aborted any node](one-get-aborts-node.md) | `one-get-aborts-node` |
| [A client that could reach only one URL was never told that a restore had shortened its log](one-url-never-hears-of-restore.md) | `one-url-never-hears-of-restore` |
| [An operator could fill other operators' disks for good](operator-floods-roster.md) | `operator-floods-roster`, `repeated-add-never-finishes` |
| [One inviter, or plain trims, used up a policy for everybody](operator-freezes-roster.md) | `operator-freezes-roster`, `inviter-locks-out-owner`, `trims-run-out` |
| [An operator could list another's address and pose as its node](operator-poses-as-another.md) |  |
| [An ordered write was unknown, and the next one saved](ordered-saved-after-unknown.md) | `ordered-saved-after-unknown` |
| [A read with only a token never timed out beside other reads](other-pages-hide-doubt.md) |  |
| [A proposal that was overtaken on its way put back a lifted limit](overtaken-proposal-restores-limit.md) |  |
| [A change of leader forgot the namespaces that waited for a committee](own-committee-forgotten.md) | `own-committee-forgotten`, `placement-forgotten-at-handover` |
| [A member of a parent could list the namespaces of a child that had moved away from it](parent-lists-childs-namespaces.md) |  |
| [A parent stopped objecting before it had borne a lost child again](parent-stops-objecting-too-soon.md) | `crash-backup-passes-over-objection` |
| [After repeated partial cuts, a failover took 12 s](patient-leader-delays-failover.md) |  |
| [A paused TypeScript client made a spare dial for each slow answer](paused-client-dials-again.md) |  |
| [A TypeScript follow timed out 30 s after its program had paused](paused-follow-times-out.md) | `paused-follow-times-out` |
| [One paused host let a bid land after the close](paused-leader-late-bid.md) | `paused-leader-late-bid` |
| [Bids landed after a close that had passed while the members were paused](paused-members-take-late-bids.md) |  |
| [A node of the roster could ask costly questions without limit](peer-floods.md) |  |
| [Nodes never got past the first address of a peer's name](peer-name-first-address.md) | `peer-name-first-address` |
| [A long move set off the alert for gated replicas](plain-move-pages-gated.md) | `plain-move-pages-gated` |
| [A second recovery tells an HTTP reader to undo entries that remain](second-recovery-undoes-event-stream.md) | `second-recovery-undoes-event-stream` |
| [`pipe` with an empty command moves the cursor past every entry](empty-exec-skips-entries.md) | `empty-exec-skips-entries` |
| [A stopped `pipe` leaves its command half a line](stopped-pipe-tears-a-line.md) | `stopped-pipe-tears-a-line` |
| [A tag that was used again made an honest node a liar](policy-page-comes-twice.md) | `policy-page-comes-twice`, `policy-fetch-one-timeout` |
| [A TypeScript client that polled one lot waited for ever for another](polling-keeps-cut-off-node.md) | `polling-keeps-cut-off-node` |
| [Private reads waited 10 minutes after slow clocks were put right](private-reads-wait-for-clocks.md) | `fast-clock-stops-private-reads`, `challenge-hides-last-entries` |
| [A `problem` event erased the reader's place](problem-event-forgets-place.md) | `problem-event-forgets-place` |
| [A proposed `ns set --max-size` put back an age that had been lifted](proposal-restores-lifted-retention.md) | `proposal-restores-lifted-retention` |
| [The proxy gave IDs that are not UTF-8 one meaning](proxy-ids-collide.md) | `proxy-ids-collide` |
| [Many reads of large entries through one client overflowed its node](proxy-reads-overflow-node.md) | `proxy-reads-overflow-node` |
| [The proxy silently chose between two IDs for one write](proxy-takes-one-of-two-ids.md) |  |
| [Closing a Python reader while it raised froze the interpreter](python-close-deadlock.md) | `python-close-deadlock` |
| [Ctrl-C in a Python reader lost an entry](python-ctrl-c-skips-entry.md) | `python-ctrl-c-skips-entry` |
| [Writes made by exit handlers were dropped in Python](python-exit-handlers-drop-writes.md) | `python-exit-handlers-drop-writes`, `worker-thread-drops-writes`, `destructor-write-panics` |
| [A round of catch-up took as long as the committee was large or old](quiet-namespaces-stall-catch-up.md) | `quiet-namespaces-stall-catch-up`, `old-ids-stall-catch-up` |
| [A new leader copied a quiet namespace to sites that it did not ask for](quiet-placement-ignored.md) | `quiet-placement-ignored` |
| [One namespace's readers, or one app's sleeping namespaces, took everybody's turns](ranges-wait-behind-others.md) |  |
| [The outside check's own readers fell behind on a starved host](readers-behind-on-a-starved-host.md) |  |
| [Readers held up writes on a member's link](readers-hold-up-writes.md) | `readers-hold-up-writes` |
| [Readers of one namespace shut out `revoke`, and small reads, in another](readers-shut-out-revoke.md) | `readers-shut-out-revoke`, `large-policy-shuts-out-revoke` |
| [An idle leader with no majority stayed ready](ready-without-majority.md) | `ready-without-majority` |
| [A refused `ns set` made a private lot public](refused-set-makes-public.md) | `refused-set-makes-public` |
| [A member that rejected a batch elected its two holders in turn](rejecting-member-elects-in-turn.md) |  |
| [Honest relays were taken for forgers after a move](relays-shunned-after-a-move.md) |  |
| [A node that led many committees never repaired some](repair-skips-committees.md) | `repair-skips-committees` |
| [A command with `--close-at 1h` was refused when it was repeated](repeat-with-close-at-is-refused.md) | `repeat-with-close-at-is-refused` |
| [A key that a list repeated broke a retry, and could stop a revocation](repeated-key-breaks-retry.md) | `repeated-key-breaks-retry`, `repeated-key-stops-revocation` |
| [A move that was asked for again and again never began while a member was down](repeated-move-never-begins.md) |  |
| [A repeated name let an ordered write pass an earlier one](repeated-name-breaks-order.md) | `repeated-name-breaks-order`, `named-list-repeat-times-out`, `recovered-named-writes-expire` |
| [A reset on a link could abort a node](reset-link-aborts-node.md) | `reset-link-aborts-node` |
| [A pinned committee that grew and shrank again dropped the nodes that `ns move` had chosen](resize-evicts-chosen-members.md) | `resize-evicts-chosen-members` |
| [The example's auctioneer could die just after a restart](restarted-auctioneer-dies.md) |  |
| [The lead went round without a fault to cause it](restless-leads.md) |  |
| [Former members that were restored in place did not know that they were copies](restore-in-place-forks.md) | `restore-in-place-forks` |
| [Restored former members revived their committee](restored-ex-members-fork.md) | `restored-ex-members-fork`, `two-restores-fork`, `restored-founder-forks` |
| [A power cut soon after a restore emptied the files of a member that had acknowledged writes](restored-files-never-flushed.md) | `restored-files-never-flushed` |
| [A restored committee gave numbers in a namespace whose own committee lived elsewhere](restored-parent-forks-living-child.md) | `restored-parent-forks-living-child`, `leaderless-child-is-forked` |
| [A restored parent trimmed the namespace of a child that lived elsewhere](restored-parent-trims-living-child.md) |  |
| [Random restores that still fail](restores-that-still-fail.md) |  |
| [Restoring the roster stopped a committee that had lost nothing](restored-roster-stops-intact-committee.md) | `restored-parent-forks-living-child` |
| [A restored roster undid new addresses, and stopped a committee that had lost nothing](restored-roster-undoes-new-addresses.md) | `restored-parent-forks-living-child` |
| [A TypeScript writer's write that was submitted again could pass an earlier one](resubmitted-write-passes-earlier.md) | `resubmitted-write-passes-earlier` |
| [`write` exited 1 with writes saved and not reported](results-lost-exit-1.md) | `results-lost-exit-1` |
| [`node retire` of a fallen operator's node recorded nothing](retire-of-fallen-node-is-undone.md) | `retire-of-fallen-node-is-undone` |
| [`retire --wait` returned while the node still voted](retire-wait-returns-early.md) | `retire-wait-returns-early` |
| [A retired founder's key stayed good at its first address](retired-founder-believed.md) |  |
| [Retired nodes that run again hold up clients, and mislead `status`](retired-node-holds-clients.md) | `retired-node-holds-clients` |
| [An `ns set` that lost an answer left a lifted age in force](retried-set-restores-retention.md) | `retried-set-restores-retention` |
| [A seat that returned to a node was counted again](returning-seat-doubles-quota.md) | `returning-seat-doubles-quota` |
| [A revoked reader missed entries from before its revocation](revoked-reader-misses.md) | `revoked-reader-misses` |
| [A network that was rsynced back from snapshots made no leap](rsynced-snapshots-make-no-leap.md) | `lost-backup-replaces-saved-writes` |
| [A Python reader gave each entry twice](same-namespace-read-twice.md) | `same-namespace-read-twice` |
| [A saved closing time was told refused a day later](saved-close-at-refused.md) | `saved-close-at-refused` |
| [Saved names behind a refused write were told `predecessor_lost`](saved-names-told-predecessor-lost.md) |  |
| [A key that could not read learnt nothing by repeating a proposal with a copied setting](saved-proposal-told-not-yet.md) | `saved-proposal-told-not-yet` |
| [A saved proposal was told `refused` when it was submitted again](saved-proposal-told-refused.md) | `saved-proposal-told-refused` |
| [A script of a bug hung until its time limit](script-pool-hangs.md) | `stranger-chokes-hot-namespace` |
| [The scrubber began again at every restart](scrubber-loses-its-place.md) |  |
| [A second ticket kept a creation from being forwarded](second-ticket-bars-creation.md) |  |
| [Seeds that still fail](seeds-that-still-fail.md) |  |
| [A cursor that was saved from a shorter list erased the other namespaces' places](short-cursor-erases-places.md) |  |
| [A former member read a recovered roster for ever](shorter-roster-is-read-for-ever.md) |  |
| [A pinned committee that shrank dropped a chosen member that was well](shrink-drops-healthy-chosen-member.md) | `shrink-drops-healthy-chosen-member` |
| [A committee shrank onto its dead members](shrink-onto-dead.md) | `shrink-onto-dead` |
| [A connection that answered nothing was never given up](silent-links-never-end.md) | `silent-links-never-end` |
| [A client of a dark site knew no other node](silent-nodes-double-dials.md) | `silent-nodes-double-dials` |
| [A simulated power cut tore a file that had been replaced and flushed](simulated-cut-tears-new-file.md) |  |
| [Committees kept a majority at one site](site-keeps-majority.md) | `site-keeps-majority` |
| [Readers still held up writes, where a sounding missed their bytes](site-link-holds-up-writes.md) | `site-link-holds-up-writes`, `thin-site-link-stops-writer`, `readers-hold-up-writes` |
| [A bid was signed afresh after a sleep](sleep-revives-old-bid.md) | `sleep-revives-old-bid`, `clock-step-expires-write` |
| [A clock that was being slewed took log time ahead](slewed-clock-closes-lot-early.md) | `slewed-clock-closes-lot-early` |
| [One slow clock made `--close-at 60s` close a lot at once](slow-clock-closes-lot-early.md) | `slow-clock-closes-lot-early` |
| [One slow clock made a retention drop bids that were seconds old](slow-clock-drops-fresh-bids.md) | `slow-clock-drops-fresh-bids`, `small-doubt-stops-retention` |
| [With a slow local clock, a repeat of `--close-at 1h` was refused](slow-clock-refuses-repeat.md) | `slow-clock-refuses-repeat` |
| [A TypeScript read timed out because its consumer blocked](slow-consumer-times-out.md) | `slow-consumer-times-out` |
| [Disks that were all slow made gateways move and leaders hand over](slow-disks-upset-a-committee.md) |  |
| [With flushes of 3 s or more on every member, the lead does not rest](slow-flushes-pass-the-lead.md) | `slow-flushes-pass-the-lead` |
| [A committee whose flushes all took over 2 s answered nothing](slow-flushes-save-nothing.md) | `slow-flushes-save-nothing` |
| [One slow clock let a bid land after the close](slow-minority-late-bid.md) | `slow-minority-late-bid`, `rewind-turns-clock-back` |
| [Clients that read nothing held far more memory than was counted](small-reads-pin-batches.md) | `small-reads-pin-batches`, `live-pages-pin-batches`, `http-unread-answers` |
| [Four small slips of the command line and TypeScript](small-slips-of-the-clients.md) |  |
| [A network was not restored whole if a seat moved between two nodes' backups](staggered-backups-never-restore.md) | `staggered-backups-never-restore` |
| [A child stalled because its parent had no quorum](stale-parent-blocks-child.md) | `stale-parent-blocks-child` |
| [A stale proposal landed by half if its submitter could not read](stale-proposal-lands-by-half.md) | `stale-proposal-lands-by-half` |
| [A late reply made TypeScript wait 23 s for a frozen node](stale-reply-keeps-frozen-node.md) |  |
| [A parent's stale tail kept a member from copying a child](stale-tail-holds-childs-namespace.md) |  |
| [A stall passed for distance, and readers then held up writes](stall-passes-for-distance.md) | `readers-hold-up-writes` |
| [One leader stepped down and was elected again without end](stalling-link-passes-terms.md) |  |
| [`status` gave the wrong advice about copies](status-misadvises-on-copies.md) |  |
| [`status` missed a dead committee, and `drain --wait` took another node's word](status-misses-unmoved-committee.md) | `status-loses-committee-that-died-moving` |
| [HTTP readers that never stalled were disconnected](steady-http-readers-dropped.md) | `steady-http-readers-dropped` |
| [A stranger's refused revocations choked a hot namespace](stranger-chokes-hot-namespace.md) | `stranger-chokes-hot-namespace` |
| [Anybody could sign as "the owners" and be told what their IDs held](stranger-gets-owners-receipt.md) | `stranger-gets-owners-receipt`, `stranger-confirms-owners-data` |
| [A node that another did not know got no answer](strangers-get-no-answer.md) |  |
| [TypeScript's `submit` said `not_yet` of a name that was saved](submit-denies-saved-name.md) | `submit-denies-saved-name` |
| [A TypeScript writer's second write, submitted again, passed a first that was a conflict](submitted-write-passes-conflict.md) | `submitted-write-passes-conflict` |
| [Readers of a busy namespace held up those of a quiet one](tail-reads-starve-old-reads.md) | `tail-reads-starve-old-reads` |
| [A member on a thin link never finished copying trimmed IDs](thin-link-restarts-trimmed-copies.md) | `thin-link-restarts-trimmed-copies` |
| [A quiet node aborted when it could not start a thread](thread-shortage-aborts.md) | `thread-shortage-aborts` |
| [Under `timeout`, `write --lines` saved lines that it never reported](timeout-counts-as-two-signals.md) | `timeout-counts-as-two-signals` |
| [A TLS URL with a space or capitals let a client move to clear text](tls-url-spelling-falls-back.md) | `tls-url-spelling-falls-back` |
| [A tombstone kept a member out of a child that was born again](tombstone-bars-a-reborn-child.md) |  |
| [A trickle widened a TypeScript writer's window](trickle-widens-window.md) | `trickle-widens-window` |
| [After a trim of the catalog, `app revoke` never worked again](trimmed-catalog-stops-revoke.md) | `trimmed-catalog-stops-revoke` |
| [Two readers that saved under one name erased each other's places](two-readers-undo-saves.md) | `two-readers-undo-saves`, `killed-saver-stalls-restart` |
| [A repair filled two small disks in turn for ever, though a node with room was at hand](two-small-disks-starve-repair.md) | `two-small-disks-starve-repair` |
| [Two operators who asked `ok-to-stop` at once were both told yes](two-told-ok-to-stop.md) |  |
| [Another process's write under the same name lets an ordered write pass an earlier one](two-writers-cross-names.md) | `two-writers-cross-names` |
| [TypeScript left a node that was delivering pages](typescript-leaves-busy-node.md) | `typescript-leaves-busy-node` |
| [A TypeScript client stayed with a gateway that ignored a ping and went on declining](typescript-stays-with-declining-gateway.md) |  |
| [A node that knew an undone move made `ok-to-stop` say yes for a needed member](undone-move-fools-ok-to-stop.md) | `undone-move-fools-ok-to-stop` |
| [Copies that held an undone move passed over the member that had kept its disk](undone-move-outvotes-survivor.md) |  |
| [A newcomer that knew an undone move handed namespaces to a lost child](undone-move-seats-a-newcomer.md) |  |
| [A disk that failed a read was not called damaged](unreadable-block-forgotten.md) | `unreadable-block-forgotten`, `damaged-old-index-bars-new-disk`, `passing-error-costs-disk` |
| [A gateway's word that an ID was unused could cut a writer's order](unused-on-a-nodes-word.md) |  |
| [A voter that had no witness kept its leader's loss for ever](voter-copies-a-loss.md) |  |
| [A node took a vouch for data that it knew to be a copy](vouch-for-a-copy.md) |  |
| [A true vouch turned the restart gate off for good](vouch-outlives-rejoin.md) | `vouch-outlives-rejoin` |
| [One wide doubt about the time stopped retention for as long as a small one lasted](wide-doubt-stops-retention.md) |  |
| [A member rejected an honest batch after a catch-up](witness-makes-honest-batch-bad.md) | `witness-makes-honest-batch-bad`, `witness-stops-lagging-member` |
| [A node that started with a wrong clock raised no alert of its own](wrong-clock-pages-others.md) | `wrong-clock-pages-others` |
| [An old secret key or a mistyped key can pass for a public one](wrong-key-passes.md) |  |
| [`may-write` said yes in a frozen namespace](may-write-ignores-freeze.md) | `may-write-ignores-freeze` |
