# Bugs

Each file says who found a bug, how it showed, its cause, the fix, the test and the cost. The scripts are in [`bugs/`](../../bugs/README.md). A file whose bug is fixed also names any limit that is left.

## Open

| Bug | Scripts |
|---|---|
| [A committee that has rebooted does not serve while the roster's is down](cold-start-waits-for-roster.md) | `cold-start-waits-for-roster` |
| [Deleted namespaces keep their own committees](deleted-keep-seats.md) | `deleted-keep-seats` |
| [One entry that no backup holds costs a recovery all later ones](entries-behind-a-gap-are-left-out.md) |  |
| [Ranges through a very distant member may never finish](far-readers-never-finish.md) |  |
| [A node takes fewer follows than 0.5.0 did](fewer-follows-than-before.md) |  |
| [One dead node with no seat stops every move of the roster's committee, and `status` gives a false reason](first-joiner-holds-rosters-moves.md) | `first-joiner-holds-rosters-moves`, `roster-move-waits-for-first-joiner` |
| [On a starved host, readers of a heavy namespace stay behind after a fault](heavy-readers-stay-behind.md) |  |
| [A hub carries all of its visitor's namespaces](hub-sees-other-namespaces.md) |  |
| [A worker whose batch hangs keeps its shares](hung-batch-keeps-its-shares.md) | `hung-batch-keeps-its-shares` |
| [Anybody can send a lost write again in the new era](lost-write-lands-in-new-era.md) |  |
| [An inviter that regains its rank makes its unused invitations good again](regained-rank-revives-invitations.md) |  |
| [A repair does not end while the roster's committee is down](repair-waits-for-roster.md) | `repair-waits-for-roster` |
| [A thief's backdated tickets count until the old key's are all withdrawn](replaced-key-backdates-tickets.md) |  |
| [A new process cannot confirm a gathered write that it cannot read](restarted-shipper-cannot-retry-gathered-line.md) | `restarted-shipper-cannot-retry-gathered-line` |
| [`usage` leaves out a retired node's counts in silence](retirement-drops-usage.md) | `retirement-drops-usage`, `retired-nodes-counts-are-lost` |
| [Seeds that still fail](seeds-that-still-fail.md) |  |
| [A catalog's ban that was sent as signed bytes reached no lot](signed-ban-reaches-no-lot.md) | `signed-ban-reaches-no-lot` |
| [Slow readers of large entries hold up others at their address](slow-crowd-holds-its-addresses-room.md) |  |
| [On a starved host, readers hold up writes on a thin link](starved-node-takes-a-queue-for-none.md) | `readers-hold-up-writes` |
| [A stranger's calls slow `recover plan`](stranger-slows-a-plan.md) |  |
| [A stranger's listing makes every ban exit 5](strangers-listing-fails-every-ban.md) |  |
| [A network of three nodes cannot replace a key](three-nodes-cannot-replace-a-key.md) | `three-nodes-cannot-replace-a-key` |
| [A wave of writes to quiet namespaces takes a busy one's share](wave-takes-the-auctions-share.md) |  |
| [Workers and archivers stop unattended](workers-stop-unattended.md) | `worker-sticks-to-standby`, `one-order-ends-every-postgres-worker`, `duplicate-order-ends-postgres-workers`, `statement-timeout-never-books-backlog`, `abandoned-delete-keeps-shares-for-ever`, `failed-workers-use-up-proxy`, `rejected-notice-spins-worker`, `dead-letter-outage-stops-all-lots`, `two-groups-trade-letters-for-ever`, `long-outage-ends-patient-archiver`, `archive-follow-ends-at-outage`, `long-retry-after-is-cut-short`, `python-drop-by-name-drops-nothing`, `drop-loses-to-earlier-add` |

## Open after a failed attempt

| Bug | Scripts |
|---|---|
| [A node can hold a ticket's limit once for each committee](ticket-limit-for-each-committee.md) |  |

## Fixed in part

| Bug | Scripts |
|---|---|
| [The very first `archive --keep` trimmed behind a bare mount point](first-run-trims-behind-bare-mount-point.md) | `archive-begins-under-missing-volume`, `archive-begins-beside-stray-file` |
| [After a cut of 10 s, nothing moved for 6 s more](healed-site-returns-slowly.md) | `healed-site-returns-slowly` |
| [Where log time is hours ahead, a trimmed log answers a client's first write `forgotten`](log-time-ahead-forgets-new-writes.md) |  |
| [A lone write costs so much that quiet namespaces stall the auction](lone-write-costs-too-much.md) | `lone-write-costs-too-much` |
| [A full member that the others needed never caught up](needed-member-has-no-room.md) |  |
| [Overload deposes a leader at its first long stall](overload-deposes-a-stalled-leader.md) |  |
| [An overload starved the bidders of the busiest gateways](overload-starves-some-bidders.md) | `overload-starves-some-bidders` |

## Limits that no design can remove

[The guarantees](../../docs/guarantees.md#what-no-design-can-detect) state each of these.

| Bug | Scripts |
|---|---|
| [Members that all boot with fast clocks take log time ahead](all-clocks-fast-at-boot.md) |  |
| [False vouches for old copies of moved folders revive a committee that has moved](false-vouches-revive-moved-committee.md) |  |
| [A former steward can mislead a client that missed the change](former-steward-misleads-new-client.md) | `former-steward-misleads-new-client` |
| [A lot that is made before a recovered group's first seek fails the group](new-lot-fails-recovered-group.md) | `new-lot-fails-recovered-group` |
| [A very long invitation of 0.2.0 was read as one of 0.3.0](old-long-invitation.md) | `old-long-invitation`, `old-use-lost-at-upgrade`, `old-use-splits-members`, `old-use-via-0.3.0-stalls`, `old-use-split-by-0.3.0` |
| [Whoever carries a follow can keep it up](relay-keeps-readers-follow.md) | `relay-keeps-readers-follow` |
| [A replaced committee can still save writes while an informed node is within reach](replaced-committee-saves-beside-informed-node.md) | `start-ignores-unknown-join-node`, `start-ignores-new-key` |

## Only in clients of 0.5.0 or earlier

The cure is to [upgrade the client](../../CHANGELOG.md).

| Bug | Scripts |
|---|---|
| [A client of 0.5.0 cannot read a lot that has overseers, or verify an admin's trim](old-client-cannot-read-overseen-lot.md) | `old-auditor-rejects-admins-trim` |
| [A client of 0.4.0 is not told to upgrade](old-client-is-not-told-to-upgrade.md) | `old-client-is-not-told-to-upgrade` |
| [A client of 0.4.0 reads nothing of a log that ages steadily](old-client-never-enters-ageing-log.md) | `old-client-never-enters-ageing-log` |
| [A client of 0.5.0 is told that a namespace with batches is private](old-reader-of-batches-is-told-private.md) |  |
| [After a takeover that thaws a namespace, a reader of 0.5.0 is told to undo every entry](takeover-makes-old-reader-undo-all.md) | `takeover-makes-old-reader-undo-all` |

## Fixed

| Bug | Scripts |
|---|---|
| [A plan that was never applied had a later one replace a whole committee](abandoned-plan-replaces-whole-committee.md) | `abandoned-plan-replaces-whole-committee` |
| [A member that missed a resumption barred every later recovery key](absent-member-bars-later-recovery-key.md) | `absent-member-bars-later-recovery-key` |
| [With one member down, writes filled another's disk until it exited](absent-member-counts-as-room.md) | `absent-member-counts-as-room`, `slow-member-fills-neighbours-disk` |
| [A member that missed a move kept the payloads for ever](absent-member-keeps-data.md) | `absent-member-keeps-data` |
| [`Accept` and the WebSocket request were read more loosely than their standards say](accept-and-upgrade-unchecked.md) | `accept-and-upgrade-unchecked` |
| [A group whose workers have another key never trims its log](admin-workers-never-trim-group.md) | `admin-workers-never-trim-group` |
| [An admin's ban of a fallen admin missed later lots](admins-ban-of-fallen-admin-misses-later-lots.md) | `admins-ban-of-fallen-admin-misses-later-lots` |
| [A trim by a group's admin keeps a returning member from catching up](admins-trim-stops-majority.md) | `admins-trim-stops-majority` |
| [Two stalls had no advice that could be followed](advice-that-leads-nowhere.md) | `status-cites-missing-section` |
| [A worker was never told of a soft close whose last data had aged out](aged-lot-is-never-told-closed.md) | `aged-lot-is-never-told-closed` |
| [After a recovery, one `--grants after` in a catalog keeps every later ban from its lots](app-ban-fails-in-later-era.md) | `app-ban-fails-in-later-era` |
| [An admin's listing did more than that admin could](app-ban-makes-admin-of-vault.md) | `app-ban-makes-admin-of-vault`, `revoked-admin-draws-bans-into-vault` |
| [An SDK's ban was silent about trimmed listings](app-ban-misses-trimmed-listing.md) | `app-ban-misses-trimmed-listing` |
| [An app's cursor forgets where `--from next` began](app-cursor-forgets-its-start.md) | `app-cursor-forgets-its-start` |
| [An app's reader is not told what a recovery did to the catalog](app-cursor-misses-lost-namespace.md) | `app-cursor-misses-lost-namespace`, `app-cursor-skips-trim-after-recovery` |
| [An app's reader overwrote a file of one unended line](app-cursor-overwrites-other-file.md) |  |
| [A follow of an app from `next` misses entries that are saved after the call](app-follow-from-next-starts-late.md) | `app-follow-from-next-starts-late` |
| [An app's grant revokes a former owner of the catalog for ever](app-grant-revokes-former-owner.md) | `app-grant-revokes-former-owner` |
| [An `app grant` revoked a key that had been granted anew](app-grant-revokes-regranted-key.md) | `app-grant-revokes-regranted-key` |
| [`app grant` said "saved" of a grant that had fallen](app-grant-says-saved-after-fall.md) | `app-grant-says-saved-after-fall` |
| [After any recovery, an app's reader takes the entries of another job's namespace](app-reader-takes-plain-readers-place.md) | `app-reader-takes-plain-readers-place` |
| [`ns resume --app` left frozen the lots whose listings were withheld](app-resume-misses-withheld-listings.md) | `app-resume-misses-withheld-listings` |
| [A proxy's caller could keep an app's ban out of a lot for ever](app-rights-went-by-write-ids.md) | `proxy-writer-blocks-app-ban` |
| [A change that was found in a recovered policy was reported without its era](app-withdrawal-prints-no-era.md) | `app-withdrawal-prints-no-era` |
| [A recovery erases sound writes that a damaged survivor's backup and archive leave out](apply-erases-what-backup-skipped.md) | `apply-erases-what-backup-skipped` |
| [`recover apply` replaces a committee that has come back](apply-replaces-returned-committee.md) | `apply-replaces-returned-committee` |
| [`apply` assumed what it could have asked](apply-says-begun-without-majority.md) | `apply-says-begun-without-majority`, `repeated-apply-needs-room-twice` |
| [An app's mark makes a plain reader of its catalog skip every listing](apps-mark-hides-listings-from-plain-reader.md) | `apps-mark-hides-listings-from-plain-reader` |
| [A read of an archive saved its first place without its era](archive-cursor-forgets-its-era.md) | `archive-cursor-forgets-its-era` |
| [An outage ended a patient archiver, and any reader of an archive](archive-follows-end-at-outages.md) | `long-outage-ends-patient-archiver`, `archive-follow-ends-at-outage` |
| [An archiver gives up on a slow bucket, and never on expired credentials](archive-gives-up-before-timeout.md) | `archive-gives-up-before-timeout`, `archive-stumbles-on-s3` |
| [A node's archive keeps the payloads of a deleted namespace](archive-keeps-deleted-payload.md) | `archive-keeps-deleted-payload` |
| [A namespace that was recovered from an archive had no limit](archive-lacks-tickets.md) | `archive-lacks-tickets` |
| [An archiver stored nothing of a busy namespace whose entries age out](archive-never-starts-on-ageing-log.md) | `archive-never-starts-on-ageing-log` |
| [After a recovery, an archive gives the lost entries again](archive-repeats-lost-entries.md) | `archive-repeats-lost-entries` |
| [After a recovery, `archive --keep` trims entries that it has not archived](archive-trims-recovered-entries.md) | `archive-trims-recovered-entries` |
| [An archiver filled some of a hole, and said nothing of the rest](archiver-trims-past-half-filled-hole.md) | `archiver-trims-past-half-filled-hole` |
| [`--arrive` served old copies if it was left in a start command](arrive-serves-old-copies.md) | `arrive-serves-old-copies` |
| [New readers took a deputy's cover from all](arriving-readers-turn-off-cover.md) |  |
| [The example auction's page said untrue things about bids and stalls](auction-misleads-in-a-stall.md) |  |
| [The example auction told its bidders things that were not so](auction-page-misleads.md) |  |
| [After a recovery, the example's auctioneer sold to a lost bid, or failed at its start](auctioneer-sells-to-lost-bid.md) | `auctioneer-sells-to-lost-bid`, `resumed-prices-stop-auctioneer` |
| [A returning member's backlog overflowed its link](backlog-breaks-link.md) | `backlog-breaks-link` |
| [A worker's own backlog makes it miss its lease, or exit](backlog-buries-workers-lease.md) | `backlog-buries-workers-lease` |
| [A client's own read or upload held up its bids](backlog-holds-up-own-bids.md) | `backlog-holds-up-own-bids`, `upload-holds-up-own-bids` |
| [A backlog stops a group for good if its webhook limits bodies to 1 MiB](backlog-is-too-large-for-webhook.md) | `backlog-is-too-large-for-webhook` |
| [Backups that had no mark were taken for originals](backup-before-first-start-forks.md) | `backup-before-first-start-forks` |
| [A backup follows another user's link, and replaces the node's journal](backup-follows-another-users-link.md) | `backup-follows-another-users-link` |
| [A backup opened a stopped folder as a node does](backup-migrates-old-folder.md) | `backup-migrates-old-folder`, `read-only-disk-gives-no-backup`, `backup-keeps-node-from-starting` |
| [Commands took every path for a plain file](backup-replaces-its-link.md) | `backup-replaces-its-link`, `backup-to-pipe-hangs`, `piped-backup-is-called-unsound`, `stopped-backups-leave-hidden-copies` |
| [A bad byte in a guest's first bid hides its inviter's ban from a recovery](bad-bid-hides-inviters-ban.md) | `bad-bid-hides-inviters-ban` |
| [One bad byte in a killed survivor's last seconds costs other namespaces their later writes](bad-byte-ends-journal-tail.md) | `bad-byte-ends-journal-tail` |
| [One bad byte in the index left a node with no backup](bad-byte-in-index-bars-backup.md) |  |
| [Several bad bytes in one block of the index can leave a node with no backup](bad-sector-in-index-bars-backup.md) |  |
| [A bad byte in the roster's tail brings a removed steward back](bad-tail-hides-change-of-stewards.md) | `bad-tail-hides-change-of-stewards` |
| [A bad byte in a journal's tail hides a later revocation, and how much is lost](bad-tail-hides-revocation.md) | `bad-tail-hides-revocation` |
| [`app revoke` went on exiting 5 once another home's listing had been trimmed](ban-fails-after-relisting.md) |  |
| [A moderator's ban fails for ever if it also names an admin who is banned already](banned-admin-blocks-ban-list.md) | `banned-admin-blocks-ban-list` |
| [An app's owner cannot ban the app's admin from a seller's lot](banned-admin-keeps-sellers-lots.md) | `banned-admin-keeps-sellers-lots` |
| [A ban of the admin who listed a lot makes readers drop it in silence](banned-lister-drops-lot-in-silence.md) | `banned-lister-drops-lot-in-silence` |
| [A bare majority with one damaged member called a namespace absent](bare-majority-calls-namespace-absent.md) |  |
| [A parent was copied onto a lost child's entries when its offer was too long to list the children](bare-offer-spares-a-lost-child.md) |  |
| [Lines that ended in a carriage return alone were saved as one entry](bare-returns-saved-as-one.md) | `bare-returns-saved-as-one` |
| [A leader rejects its own batch](batch-behind-unseen-entry.md) |  |
| [Short entries of batches bought trims far past a ticket](batches-buy-trims-past-ticket.md) | `batches-buy-trims-past-ticket` |
| [A leader that gave way for its thin link went on serving gateways](benched-leader-keeps-gateways.md) |  |
| [One bidder used up an app's ticket for good](bidder-burns-quota.md) | `bidder-burns-quota` |
| [The example's bidder never signed up again](bidder-stays-out-after-recovery.md) |  |
| [An app's bans missed the lots of other creators](blind-creator-opens-lot-to-banned-key.md) | `blind-creator-opens-lot-to-banned-key` |
| [A block was confirmed before it was on disk](block-is-confirmed-before-it-is-saved.md) | `block-is-confirmed-before-it-is-saved` |
| [A block stopped an app's ban in every lot](block-stops-app-ban-in-every-lot.md) | `block-stops-app-ban-in-every-lot` |
| [`read --archive --to` succeeds with entries that a recovery has lost](bounded-archive-read-gives-lost-entries.md) | `bounded-archive-read-gives-lost-entries` |
| [A voter that was catching up when the others were lost kept entries that no restored log had](broken-catch-up-keeps-lost-entries.md) |  |
| [Buffers escape the budget for clients, and the budget turns on the wrong clients](buffers-pass-budget.md) |  |
| [A container with a slow disk lost its lock while it ran, and erased another's cursor](busy-container-loses-lock.md) | `busy-container-loses-lock` |
| [A busy container took a lock whose holder was alive](busy-container-takes-live-lock.md) | `busy-container-takes-live-lock` |
| [A gateway that always had a write out stopped watching its member](busy-gateway-misses-silent-member.md) | `busy-gateway-misses-silent-member` |
| [Entries that had aged out were served for up to 47 s](busy-retentions-run-late.md) | `busy-retentions-run-late` |
| [In a busy namespace, `ns set` undid another command's placement](busy-set-undoes-placement.md) |  |
| [A move that was called off went on](called-off-move-goes-on.md) | `called-off-move-goes-on`, `follower-misses-held-move`, `called-off-move-returns-with-its-leader` |
| [After one cancelled wait, a Python watch's loop ended as if the lot had closed](cancelled-watch-ends-while-open.md) | `cancelled-watch-ends-while-open` |
| [A ban from Python or the proxy missed an app's existing lots](catalog-ban-misses-existing-lots.md) | `catalog-ban-misses-existing-lots` |
| [An inviter of the catalog banned the app's admin](catalog-inviter-bans-apps-admin.md) | `catalog-inviter-bans-apps-admin` |
| [A trim of the catalog ended a running worker, despite `--skip-trimmed`](catalog-trim-ends-skipping-worker.md) | `catalog-trim-ends-skipping-worker` |
| [A catalog's writer drew the owner's private namespace into the app](catalog-writer-captures-private-namespace.md) | `catalog-writer-captures-private-namespace`, `catalog-writer-gains-vault` |
| [A catalog's writer sends the owner's private namespace to the app's sink](catalog-writer-pipes-private-namespace.md) | `catalog-writer-pipes-private-namespace` |
| [A catalog's row in `keelway_places` makes every later trim fail](catalogs-row-fails-every-later-trim.md) | `catalogs-row-fails-every-later-trim` |
| [Readers that caught up together took gigabytes](catching-up-readers-fill-memory.md) | `catching-up-readers-fill-memory` |
| [A member that caught up past a trim counted too little for the app](caught-up-member-counts-less.md) |  |
| [A live reader whose follow was turned away for now missed the entries before its revocation](challenge-hides-last-entries.md) | `challenge-hides-last-entries` |
| [TypeScript kept a node that froze between a page and its charter](charter-wait-keeps-frozen-node.md) |  |
| [A gateway that passed on entries kept a TypeScript client whose write it swallowed](chatty-gateway-keeps-typescript.md) | `chatty-gateway-keeps-typescript` |
| [A living child was copied onto the entries of another history](child-copied-onto-lost-entries.md) |  |
| [The cleaner filled the disk, or did not empty it](cleaner-fills-disk.md) | `cleaner-fills-disk`, `reserve-eaten-by-garbage`, `trims-starve-cleaner` |
| [A new program that used the Rust client did not compile](client-crate-does-not-compile.md) |  |
| [A running client that knows a move which a restore has undone stops at the next move](client-keeps-lost-move.md) | `client-keeps-lost-move` |
| [A majority that restarted with fast clocks took log time ahead for good](clock-jump.md) | `clock-jump` |
| [A `--close-at` that follows a first `--extend` ignored the last bid](close-at-after-extend-ignores-last-bid.md) | `close-at-after-extend-ignores-last-bid` |
| [Closing a Python worker raised an error if it was loading its places](close-during-places-raises.md) |  |
| [PostgreSQL's triggers settled a lot before its last orders](close-row-comes-before-last-orders.md) | `close-row-comes-before-last-orders` |
| [TypeScript's outbox and store lost writes and cursors](close-skips-outbox.md) | `close-skips-outbox`, `resigning-empties-outbox`, `full-disk-truncates-store` |
| [A call that met the end of its client could wait for ever](close-strands-a-call.md) |  |
| [A TypeScript reader of an app that was closed in `onError` skipped other lots' entries](closing-in-on-error-skips-entries.md) | `closing-in-on-error-skips-entries` |
| [`app revoke` exited 0 though a trim hid lots from it](command-line-ban-misses-trimmed-listing.md) |  |
| [Named writes with `expect_seq` hold up every caller of a proxy](conditional-writes-hold-up-proxy.md) | `conditional-writes-hold-up-proxy` |
| [`pipe` never books a backlog in a slow table if it cannot have a second connection](connection-limit-stops-slow-table.md) | `connection-limit-stops-slow-table` |
| [In a stall the console blamed sound members, and nothing named a cut](console-blames-sound-members.md) |  |
| [After a retention, `first_seq` was wrong and the console's page was blank](console-blank-after-retention.md) | `console-blank-after-retention` |
| [The console and `status` said things that the log did not](console-disagrees-with-the-log.md) |  |
| [The console said untrue things in a stall, under a retention and after a change](console-misleads-in-a-stall.md) |  |
| [The console called every committee healthy while one was dead](console-misses-dead-committee.md) | `console-misses-dead-committee`, `console-loses-dead-committee` |
| [A container's own uptime made a right clock look as if it had jumped](container-uptime-looks-like-a-jump.md) | `container-uptime-looks-like-a-jump` |
| [Containers that shared a folder erased each other's cursors](containers-undo-saves.md) |  |
| [A member that copied a trimmed namespace did not count it](copied-namespaces-not-counted.md) | `copied-namespaces-not-counted` |
| [A copy of a TypeScript writer's write can pass an earlier one](copied-write-passes-earlier.md) | `copied-write-passes-earlier` |
| [Copies elected each other when a present leader stepped down](copies-elect-each-other-after-a-leader.md) |  |
| [A newcomer copied the loss of a named ID among forgotten ones](copy-lacks-a-named-id.md) |  |
| [A leader's unfinished copy reaches only one of two restored members](copy-reaches-one-of-two.md) |  |
| [A first `--extend` that is corrected or taken back still kept the lot open](corrected-extend-keeps-lot-open.md) | `corrected-extend-keeps-lot-open` |
| [A backup after a power cut could export nothing that new members had certified](crash-backup-lacks-last-move.md) | `crash-backup-lacks-last-move` |
| [A node in a crash loop fired no alert](crash-loop-fires-no-alert.md) |  |
| [A crash loses up to five seconds of certified heads](crash-loses-certified-heads.md) | `crash-loses-certified-heads` |
| [A spare that crashed while it was copying stopped all later repairs](crashed-spare-never-repairs.md) | `crashed-spare-never-repairs` |
| [A ticket could not be used while the roster's committee was down](create-needs-the-roster.md) | `create-needs-the-roster` |
| [`ns create` on a lot that existed wiped settings that it was not given](create-wipes-other-limit.md) | `create-wipes-other-limit` |
| [`fate` called the ID of an unfinished `ns create` saved](creation-id-says-saved.md) | `creation-id-says-saved`, `app-creation-id-says-saved`, `fate-misreads-named-id` |
| [A test of the console sees a public namespace with no name](creation-straddles-a-second.md) |  |
| [Ctrl-C in Python's `read_app` or `join` loses a batch](ctrl-c-drops-a-batch.md) | `ctrl-c-drops-a-batch` |
| [Ctrl-C on `pipe --exec` kills the command in the middle of its batch](ctrl-c-kills-the-command.md) | `ctrl-c-kills-the-command` |
| [A test of Ctrl-C waited for ever in a background job](ctrl-c-test-hangs.md) |  |
| [A reader's cursor outlasted the entries that it had passed](cursor-outlasts-output.md) | `cursor-outlasts-output` |
| [A cursor passed entries that only reached a pipe](cursor-passes-dead-consumer.md) | `cursor-passes-dead-consumer` |
| [`--arrive` passes a copy whose archive is cut, and the move then deletes the last copy](cut-archive-arrives.md) | `cut-archive-arrives` |
| [A batch that a recovery had cut short still counted as saved](cut-batch-counts-as-saved.md) |  |
| [A reader got the start of a cut batch twice](cut-batch-is-delivered-twice.md) | `cut-batch-is-delivered-twice` |
| [A lot whose name ended in half an emoji was missed by bans](cut-emoji-hides-lot-from-bans.md) | `cut-emoji-hides-lot-from-bans` |
| [An HTTP answer that was cut short paired its `next` with the `era` of entries that it did not send](cut-page-names-wrong-era.md) | `cut-page-names-wrong-era` |
| [The nightly job replaces a sound backup with a damaged one that gives nothing back](damaged-backup-replaces-sound-one.md) | `damaged-backup-replaces-sound-one` |
| [The test of a damaged disk failed now and then](damaged-disk-test.md) |  |
| [A damaged copy in the outbox had a saved write refused](damaged-outbox-refuses-saved-write.md) | `damaged-outbox-refuses-saved-write` |
| [A following `pipe` exits if PostgreSQL comes back before the nodes](database-back-first-ends-follower.md) | `database-back-first-ends-follower` |
| [One restart of PostgreSQL ends every following worker](database-restart-ends-all-workers.md) | `database-restart-ends-all-workers` |
| [A database that is restored under a running `pipe` lacks entries for good](database-rollback-leaves-gap.md) | `database-rollback-leaves-gap` |
| [A committee without a majority throttles the readers of others](dead-committee-throttles-readers.md) | `dead-committee-throttles-readers` |
| [No worker could start while the dead-letter namespace was down](dead-letter-outage-stops-all-lots.md) | `dead-letter-outage-stops-all-lots` |
| [Writes to a dead committee used up a client that a sound lot shared](dead-lot-fills-shared-client.md) | `dead-lot-fills-shared-client`, `dead-lots-fill-every-client` |
| [Reads of a dead committee used up their connection's room](dead-lots-readers-fill-client.md) | `dead-lots-readers-fill-client` |
| [A dead member stayed while the lead kept moving](dead-member-stays.md) | `dead-member-stays` |
| [A client with two URLs, of which one stays down, is not told that a restore has shortened its log](dead-second-url-hides-restore.md) | `dead-second-url-hides-restore` |
| [A deaf member that kept telling the time held up every timed write](deaf-member-holds-timed-writes.md) |  |
| [`ns closing` and the SDKs said that a deleted lot was open](deleted-lot-reads-open.md) | `deleted-lot-reads-open` |
| [After a recovery, a deleted lot was frozen for ever, and every read of its app failed](deleted-lot-stays-frozen.md) | `deleted-lot-stays-frozen` |
| [No admin could ban a demoted admin from an app](demoted-admin-escapes-app-ban.md) | `demoted-admin-escapes-app-ban` |
| [After root runs `node depart`, the node's own user cannot start the copy](departure-by-root-bars-arrival.md) | `departure-by-root-bars-arrival` |
| [`keelway dev` could not reopen a network with a retired node](dev-after-retire.md) | `dev-after-retire` |
| [A test's ports were taken while its nodes were down](dev-ports-taken.md) |  |
| [A client never settled on the nodes that worked](dial-leader-livelock.md) | `dial-leader-livelock`, `one-name-first-address` |
| [A move hung on a dismissed learner](dismissed-learner-hangs-move.md) | `dismissed-learner-hangs-move` |
| [`node doctor` blamed a right clock in a tie](doctor-blames-right-clock.md) | `doctor-blames-right-clock`, `doctor-blames-both-right-clocks` |
| [`node doctor` passes a node whose peer address leads to another port or node](doctor-passes-wrong-peer-address.md) | `doctor-passes-wrong-peer-address` |
| [A node with a new key stopped at a faulty leader's last batch](dormant-seat-rejects-for-ever.md) |  |
| [Lots that were down held up a ban in all the others](down-lots-delay-ban.md) | `down-lots-delay-ban` |
| [A group's lag stays above 0 for a lot that aged out before the group began](drained-group-lags-for-ever.md) | `drained-group-lags-for-ever` |
| [A drained member took the lead back after each handover](drained-member-retakes-the-lead.md) |  |
| [One clock that had drifted slow let a bid land after the close](drifting-clock-late-bid.md) | `drifting-clock-late-bid` |
| [A reader's `drop` did nothing, or was undone](drop-does-nothing.md) | `python-drop-by-name-drops-nothing`, `drop-loses-to-earlier-add` |
| [A flood of long messages takes a node past its memory](dropped-clients-overdraw-budget.md) |  |
| [Dropped payloads stayed on the disks](dropped-payloads-stay.md) | `dropped-payloads-stay` |
| [A plan that a later one had dropped could still begin its era](dropped-plan-begins-its-era.md) |  |
| [A plan that was only signed freezes a whole committee, once its new members lose their disks](dropped-plan-freezes-whole-committee.md) | `dropped-plan-loses-saved-writes` |
| [Each new term lets more data onto a full member](each-term-spends-full-members-share.md) | `each-term-spends-full-members-share` |
| [An earlier backup passed for a survivor's own, and its last write was dropped](earlier-backup-hides-survivors-tail.md) |  |
| [A backup from before a recovery fills no gap, so one old bad byte costs the whole later era](earlier-era-fills-no-gap.md) | `earlier-era-fills-no-gap` |
| [A grant that was called first undid a later withdrawal](earlier-grant-undoes-withdrawal.md) | `earlier-grant-undoes-withdrawal` |
| [A repeated `ns rotate --app` succeeds on the word of an earlier rotation](earlier-rotation-hides-missed-lot.md) | `earlier-rotation-hides-missed-lot` |
| [Images from before their seats made a quorum with an old one](emptied-majority-makes-quorum.md) |  |
| [The nightly job replaces the last good backup with an empty one](empty-backup-replaces-last-copy.md) | `empty-backup-replaces-last-copy` |
| [A term was led twice when the restored members held nothing of the committee](empty-copies-make-no-leap.md) |  |
| [`pipe` with an empty command moves the cursor past every entry](empty-exec-skips-entries.md) | `empty-exec-skips-entries` |
| [One member's backup revived a move that a restore had undone](empty-votes-revive-a-lost-move.md) |  |
| [TypeScript's connect failed at once with a very long time-out](endless-timeout-fails-at-once.md) | `endless-timeout-fails-at-once` |
| [An entry that killed its worker was never counted](entry-kills-every-worker.md) | `entry-kills-every-worker` |
| [TypeScript stored a write that names a number only after its node had named the era](era-question-delays-outbox.md) | `era-question-delays-outbox` |
| [Idle streams of many namespaces were charged nothing](event-streams-pass-budget.md) | `event-streams-pass-budget` |
| [The example's page said untrue things in a stall](example-page-misleads-in-a-stall.md) |  |
| [The example placed a bid that it had said would lapse](example-places-lapsed-bid.md) |  |
| [A follow got private entries after its token had expired](expired-follow-gets-entries.md) | `expired-follow-gets-entries` |
| [`export` gave up while a large lot was trimmed steadily](export-fails-under-steady-trims.md) | `export-fails-under-steady-trims` |
| [`export` always failed on a busy namespace whose entries age out](export-never-catches-ageing-floor.md) | `export-never-catches-ageing-floor` |
| [An export with its first bids cut out verified](export-without-its-first-bids-verifies.md) | `export-without-its-first-bids-verifies` |
| [A trim past a group's failed first batch is not reported](failed-first-batch-is-lost-silently.md) | `failed-first-batch-is-lost-silently` |
| [A follower that has left makes another worker exit 0 with a backlog](failed-follower-ends-other-worker.md) | `failed-follower-ends-other-worker` |
| [A mark that could not be renewed hid a restore](failed-mark-hides-a-restore.md) |  |
| [One failed sign-up ended the example auction](failed-sign-up-ends-auction.md) |  |
| [A backup of 0.3.0 passed for the original after a first start that failed](failed-start-hides-old-backup.md) | `failed-start-hides-old-backup` |
| [A worker that fails as diverged lets its home's trim drop a new era's writes](failed-worker-renews-old-trim.md) | `failed-worker-renews-old-trim` |
| [A change of node fails every page that was queued on a slow link](failover-fails-queued-pages.md) | `failover-fails-queued-pages` |
| [An app's fall missed the grants of a key that was banned before](fall-misses-grants-of-banned-thief.md) | `fall-misses-grants-of-banned-thief` |
| [A banned owner's app grants stood in other keys' lots](fallen-app-grants-stay-in-others-lots.md) | `fallen-app-grants-stay-in-others-lots` |
| [A guest stayed free of its limits after the grant that lifted them had fallen](fallen-grant-still-lifts-guest-limits.md) | `fallen-grant-still-lifts-guest-limits` |
| [The roster's list of operators disagreed with its policy](fallen-operator-stays.md) | `fallen-operator-stays`, `former-steward-retires-all-founders`, `fallen-founders-lose-seats`, `operator-bars-fallen-founder`, `trimmed-roster-freezes-fold` |
| [An interrupted `fallocate` was taken for a failed disk](fallocate-interrupted.md) | `fallocate-interrupted` |
| [Members that could elect nobody made a patient leader step down](false-rivals-end-patience.md) |  |
| [Rows that were wrong under sound checksums caused overflows and loops](false-rows-panic.md) |  |
| [A distant member never caught up with namespaces under a retention](far-member-never-catches-up.md) | `far-member-never-catches-up` |
| [A very distant member trailed a hot namespace that has a retention](far-member-trails-trimmed-ids.md) | `far-member-trails-trimmed-ids` |
| [Two distant members never elected a leader](far-members-never-elect.md) | `far-members-never-elect` |
| [A time that had once been too fast let TypeScript revive a bid after a sleep](fast-time-hides-sleep.md) | `typescript-name-hides-sleep` |
| [`fate` said "never will be" of a saved change that a former owner had signed](fate-denies-former-owners-change.md) | `fate-denies-former-owners-change` |
| [`fate` denied a saved proposal to a key that had not signed it](fate-denies-others-proposal.md) | `fate-denies-second-signer` |
| [`fate --signer` said "never" of a write that a frozen log may have lost](fate-expires-write-of-frozen-log.md) |  |
| [`fate` gave another entry's number for a batch that a trim had cut](fate-misnumbers-trimmed-batch.md) | `fate-misnumbers-trimmed-batch` |
| [`fate` said "saved" of a proposal that had stopped half way](fate-of-half-a-proposal.md) | `fate-of-half-a-proposal` |
| [`fate` denied saved writes](fate-signer-after-trim.md) | `fate-signer-after-trim`, `fate-never-of-owners-write`, `fate-says-not-so-far-during-trim` |
| [A fifth issuer's grant was saved, and recorded nothing](fifth-grant-records-nothing.md) |  |
| [A follower's fills outlast a revocation or a trim](fills-outlast-rights.md) | `fills-outlast-rights` |
| [A lot's first bidder could shut out the app's guests](first-bid-shuts-out-apps-guests.md) | `first-bid-shuts-out-apps-guests` |
| [A first extension overwrote another admin's closing time](first-extend-undoes-racing-close-at.md) | `first-extend-undoes-racing-close-at` |
| [A new client's first pages buried the charter that they needed](first-pages-bury-their-charter.md) | `first-pages-bury-their-charter`, `python-pages-bury-their-charter` |
| [As a container's first process, commands crashed on SIGTERM or ignored it](first-process-crashes-on-stop.md) | `first-process-crashes-on-stop` |
| [A former member erased the last copy as soon as it started](first-step-erases-last-copy.md) | `first-step-erases-last-copy` |
| [For 12 s after a link was made, entries were stamped as early as its dial was long](first-word-of-time-waits-for-dial.md) |  |
| [Payloads were stored at sites that the namespace had not named](first-write-leaves-chosen-sites.md) | `first-write-leaves-chosen-sites`, `recovery-leaves-chosen-sites` |
| [A gateway that sends 48 kB a second can keep a TypeScript client whose write it swallows](flooding-gateway-keeps-typescript.md) | `flooding-gateway-keeps-typescript` |
| [A follower waits at a floor that a recovery has lost](floor-of-a-lost-era-strands-follower.md) |  |
| [After an upgrade from 0.2.0 the floor went backward](floors-fall-after-upgrade.md) |  |
| [Members dropped entries on one member's word](floors-on-one-members-word.md) | `far-voter-stalls-catch-up` |
| [A home forgets the era of a lot that its follow met late, so a trim drops new writes](follow-forgets-era-of-later-lot.md) | `follow-forgets-era-of-later-lot` |
| [An open follow outlasted its token after the members were paused](follow-outlasts-token-after-pause.md) |  |
| [Sixteen connections took all the room for follows](follow-room-taken.md) | `follow-room-taken` |
| [A running follow of an app never reads a lot whose deletion a recovery lost](follower-skips-undeleted-lot.md) | `follower-skips-undeleted-lot` |
| [One foreign listing makes every grant of its app fail](foreign-listing-fails-every-app-grant.md) | `foreign-listing-fails-every-app-grant` |
| [An ordered writer that was cut off for hours skips a line of a trimmed log](forgotten-predecessor-lets-writer-skip.md) | `forgotten-predecessor-lets-writer-skip` |
| [Python dropped writes that a call had taken, or exited 0 after they failed](forkserver-drops-writes.md) | `forkserver-drops-writes`, `async-write-not-taken` |
| [An app's former owner stays an admin of every seller's lot](former-house-key-keeps-sellers-lots.md) | `former-house-key-keeps-sellers-lots` |
| [An app's former owner kept its roles and its recovery key](former-owner-stays-inviter.md) | `former-owner-stays-inviter` |
| [A former owner's shut resumption left no recovery key that could take over](former-owners-resume-bars-recovery-key.md) | `former-owners-resume-bars-recovery-key` |
| [A former steward could make a reader undo saved entries](former-steward-misleads-client.md) | `former-steward-misleads-client` |
| [A node that stopped over damage started again, and passed for healthy](found-damage-forgotten.md) | `found-damage-forgotten` |
| [Disks that turn up after a recovery revive the replaced committee](found-disks-revive-replaced-committee.md) | `found-disks-revive-replaced-committee` |
| [Two founders could have names that differ only in case](founders-differ-in-case.md) | `founders-differ-in-case` |
| [A member that was full at its upgrade keeps old deletions, even once it has room](freed-disk-keeps-old-deletion.md) | `freed-disk-keeps-old-deletion` |
| [Every client called a frozen lot closed, and it later took bids](frozen-auction-is-proved-closed.md) | `frozen-auction-is-proved-closed` |
| [A container that was frozen in the middle of a save erased another's cursor](frozen-container-undoes-save.md) | `frozen-container-undoes-save` |
| [One frozen lot ended a whole `app grant`](frozen-lot-ends-app-grant.md) | `frozen-lot-ends-app-grant` |
| [A guest's watch failed if its private lot was frozen at the closing time](frozen-lot-ends-the-watch.md) | `frozen-lot-ends-the-watch` |
| [The example's running auctioneer died of `frozen`](frozen-prices-end-auctioneer.md) |  |
| [A reader of a frozen namespace passed over entries that later readers got](frozen-reader-skips-kept-entries.md) | `frozen-reader-skips-kept-entries` |
| [A nearly full member and one that was changing its key passed the lead back and forth](full-and-leaving-members-pass-the-lead.md) |  |
| [A birth was never certified](full-leader-hides-child.md) | `full-leader-hides-child`, `catch-up-refused-for-ever` |
| [Data got `disk_full` for 37 s after a majority had room](full-leader-outstays-room.md) | `full-leader-outstays-room` |
| [A thin link passed for a lossy one, and got 16 connections](full-link-gets-more-connections.md) | `full-link-gets-more-connections` |
| [One slow round trip is taken for distance](full-link-moves-the-lead-once.md) |  |
| [A member whose disk filled under load kept deleted payloads](full-member-keeps-deleted-payloads.md) | `full-member-keeps-deleted-payloads` |
| [A full member kept changes of policy that a restore had lost](full-member-keeps-lost-policy.md) |  |
| [A member that was too full to follow kept a moved namespace for ever](full-member-keeps-moved-data.md) | `full-member-keeps-moved-data`, `small-disk-is-refilled-for-ever` |
| [A full member that misses a deletion is left behind](full-member-misses-deletion.md) | `full-member-misses-deletion` |
| [A full member that had missed no data never caught up](full-member-stays-behind.md) |  |
| [After a trim, a full member's backup leaves out that whole namespace](full-members-backup-drops-namespace.md) | `full-members-backup-drops-namespace` |
| [A newcomer whose disk filled held a repair for good](full-newcomer-holds-repair.md) | `full-newcomer-holds-repair` |
| [A node at its limit of connections failed `/livez`, and told TLS callers nothing](full-node-fails-probes.md) | `full-node-fails-probes` |
| [A full ticket kept an app's ban out of its catalog](full-quota-stops-app-ban.md) | `full-quota-stops-app-ban` |
| [Full disks kept operators from adding a node](full-roster-bars-new-disk.md) | `full-roster-bars-new-disk`, `full-disks-bar-the-cure` |
| [A node cuts finished flushes as torn, against its own note, and a truthful vouch then loses them](garbled-flushes-pass-for-torn.md) | `garbled-flushes-pass-for-torn` |
| [A gateway waited a whole review to find the roster's new leader](gateway-asks-nobody-after-newcomer.md) |  |
| [After a restore, a node kept a roster that the network had lost](gateway-keeps-lost-roster.md) | `gateway-keeps-lost-roster` |
| [A gateway refunded a session more than it had charged](gateway-refunds-too-much.md) |  |
| [A gathered write could not be retried after a trim, or by a key that cannot read](gathered-write-forgotten-at-once.md) | `gathered-write-forgotten-at-once` |
| [A gathered write was turned away for its batch's reason](gathered-write-gets-batchs-decline.md) | `gathered-write-gets-batchs-decline` |
| [A number from `ns show`, or from a read that starts at a number, is signed for era 0](given-number-is-other-era.md) | `given-number-is-other-era` |
| [Nodes that go back to 0.5.0 start, and then call their sound folders damaged](going-back-calls-folders-damaged.md) | `going-back-calls-folders-damaged` |
| [An app's grant reached a new lot before its bans](grant-outruns-bans-of-new-lot.md) | `grant-outruns-bans-of-new-lot` |
| [A group passes over the trimmed entries of a later lot without a word](group-skips-trimmed-new-lot.md) | `group-skips-trimmed-new-lot` |
| [An app's guest can list in a nested catalog whose seller also bids in the app](guest-enters-catalog-of-bidding-seller.md) |  |
| [`--arrive` took a folder whose copying was interrupted](half-copied-folder-arrives.md) | `half-copied-folder-arrives` |
| [A restore stalls if the survivor was half way through copying a trimmed namespace](half-copied-trim-stalls-restore.md) |  |
| [`pipe` hangs without a word on a connection that goes silent in the middle of a batch](half-sent-statement-hangs-pipe.md) | `half-sent-statement-hangs-pipe` |
| [A member that half served was never left](half-serving-member-stays.md) |  |
| [A reader that was revoked just after a handover missed the last bids](handover-hides-last-bids.md) | `handover-hides-last-bids` |
| [The backup after a recovery has no heads, and replaces the only file that gave exports](headless-backup-replaces-exportable-one.md) | `headless-backup-replaces-exportable-one` |
| [Each look-up of a long policy with few keys stalled its committee](heavy-policy-stalls-neighbours.md) | `heavy-policy-stalls-neighbours` |
| [Trims that wait for a copy keep the cleaner spinning](held-trims-spin-the-cleaner.md) |  |
| [A member that had just been held at `version = 1` was given an entry that it rejects](held-version-is-missed.md) | `repair-loses-the-pin` |
| [A name of 64 hexadecimal digits wrote into another namespace](hex-name-writes-elsewhere.md) | `hex-name-writes-elsewhere` |
| [An honest member sent a page with more entries than a reader takes](honest-member-sends-page-nobody-can-open.md) | `honest-member-sends-page-nobody-can-open` |
| [A new token of a whole hour was refused at first](hour-token-is-refused-at-first.md) | `hour-token-is-refused-at-first` |
| [A read through the proxy in HTTP/1.0 looked whole when it was cut short](http-1-0-read-looks-whole.md) |  |
| [HTTP's `diverged` lacked the lineage](http-diverged-lacks-lineage.md) |  |
| [An HTTP reader that waited for a later entry got `broken_promise` when it passed `era`](http-era-breaks-waiting.md) | `http-era-breaks-waiting` |
| [Floods over HTTP escape the shares that hold on a socket](http-forger-is-not-slowed.md) | `http-forger-is-not-slowed`, `streams-after-recovery-shut-out-readers` |
| [An HTTP reader of large entries got nothing through a slow gateway](http-large-entries-starve.md) | `http-large-entries-starve` |
| [HTTP never answered `predecessor_missing`](http-predecessor-missing.md) | `http-predecessor-missing` |
| [A client is moved to a hub of another committee's operator](hub-of-another-committees-operator.md) | `hub-of-another-committees-operator` |
| [One `--seek` makes Rust's and TypeScript's workers hold the same shares](huge-seek-splits-group.md) | `huge-seek-splits-group` |
| [Idle connections can shut out the proxy's health probes](idle-connections-shut-out-probes.md) |  |
| [Silent connections shut the proxy to all new callers](idle-connections-shut-the-proxy.md) | `idle-connections-shut-the-proxy` |
| [The settling example did not notice a restore while no bid came](idle-example-misses-restore.md) |  |
| [Some dozens of streams shut `/v1/events` to their whole address](idle-streams-shut-out-event-streams.md) | `idle-streams-shut-out-event-streams` |
| [Silent watchers made every live page cost a look-up for each of them](idle-watchers-slow-all-writes.md) | `idle-watchers-slow-all-writes` |
| [`node init` saved flags that the node could not run on](init-saves-useless-flags.md) | `old-log-level-stops-node` |
| [A node that advertised an IPv6 address listened only on IPv4](ipv6-address-ipv4-listener.md) | `ipv6-address-ipv4-listener` |
| [The certificate's alert missed an issuer that expires first](issuer-expires-unseen.md) |  |
| [A worker that did not follow was never told a soft close, if entries aged out within the extension](job-is-never-told-close-of-brief-lot.md) | `job-is-never-told-close-of-brief-lot` |
| [No ban reached a seller's lot if the catalog needed several signatures](joint-catalog-bans-miss-sellers.md) |  |
| [A ban that joint owners signed reached no lot](joint-owners-catalog-gets-no-mark.md) | `joint-owners-catalog-gets-no-mark` |
| [A rotation to joint owners leaves the former key overseeing every seller's lot](joint-owners-leave-former-overseer.md) | `joint-owners-leave-former-overseer` |
| [A journal that was overwritten in place passed for one after a power cut](journal-is-restored-in-place.md) | `journal-is-restored-in-place` |
| [The simulated stewards took a move for over before its end was certified](judge-ends-move-too-early.md) |  |
| [The simulator's judge excused false accusations and false losses after a decree](judge-excused-false-liars.md) |  |
| [The judge of restores refused the floor of a lost retention](judge-misses-floor-of-lost-retention.md) |  |
| [The judge of restores missed what a stopped replica had yet to apply](judge-misses-unapplied-resume.md) |  |
| [A committee that a recovery kept can never end a move or a repair, and floods the roster](kept-child-never-ends-a-move.md) | `kept-child-never-ends-a-move` |
| [`operator remove NAME` removes another operator for ever if a local key has that name](key-name-removes-wrong-operator.md) | `key-name-removes-wrong-operator` |
| [Tickets were in no log, and any operator's replaced any other's](kill-forgets-ticket.md) | `kill-forgets-ticket`, `old-ticket-stops-bids-after-failover`, `any-operator-stops-any-app`, `removed-operators-tickets-live`, `slow-leader-drops-tickets`, `rivals-ticket-comes-first`, `rival-stops-app-after-upgrade` |
| [A member that was killed as it forgot a namespace kept a lost history's floor](kill-keeps-lost-floor.md) |  |
| [A TypeScript test failed one run in ten on a loaded host](kill-test-outruns-the-spare.md) |  |
| [A recovery from killed nodes' backups leaves a new app with no quota](killed-backup-lifts-quota.md) | `killed-backup-lifts-quota` |
| [A creation that raced a ban, and was then killed, left a thief in the lot](killed-creation-keeps-raced-copy.md) |  |
| [A follower that is killed forgets the stewards, so a former one misleads it](killed-follower-forgets-stewards.md) | `killed-follower-forgets-stewards` |
| [A full member that was killed is left behind for data that it holds](killed-full-member-stays-behind.md) | `killed-full-member-stays-behind` |
| [After a kill, TypeScript's outbox let a later ordered write land without an earlier one](killed-outbox-breaks-order.md) | `killed-outbox-breaks-order` |
| [A recovery dropped a killed survivor's last batches](killed-survivor-loses-last-batches.md) | `killed-survivor-loses-last-batches` |
| [The lag is 0 for a group that a recovery has stopped](lag-hides-lost-place.md) | `lag-hides-lost-place` |
| [A member that keeps catching up never gets the certified head of a quiet namespace](lagging-member-never-gets-head.md) |  |
| [A lagging member shunned every leader of a log whose time had run ahead](lagging-member-shuns-fast-log.md) |  |
| [A TypeScript worker of a large app lost its lease for ever](large-app-costs-typescript-worker-its-lease.md) | `large-app-costs-typescript-worker-its-lease` |
| [One large grant made `--max-size` drop every bid](large-grant-drops-all-bids.md) | `large-grant-drops-all-bids` |
| [Large policies were fetched as many at a time as small ones](large-policies-are-fetched-by-count.md) | `many-bidders-stop-typescript-closes`, `one-ban-holds-every-lots-bidders` |
| [One large write set off a storm of elections](large-write-deposes.md) | `large-write-deposes` |
| [TypeScript left a healthy node just after a large write had crossed a slow link](large-write-leaves-its-node.md) |  |
| [An app's cursor file with no last line end gives a whole lot again](last-place-needs-its-line-end.md) | `last-place-needs-its-line-end` |
| [Stewards who came after the roster's last backup could not recover](last-rotation-bars-recovery.md) | `last-rotation-bars-recovery` |
| [A first `--extend` ignored the data before it](late-extend-ignores-last-bid.md) | `late-extend-ignores-last-bid` |
| [A follow that began after a trim got the trimmed payloads](late-follow-gets-trimmed-entries.md) | `late-follow-gets-trimmed-entries` |
| [A child kept lost entries when it got its leader late](late-leader-leaves-lost-entries.md) |  |
| [A late resumption dropped the withheld writes of a trimmed log](late-resume-drops-withheld-writes.md) | `late-resume-drops-withheld-writes` |
| [A late retry of a rotation hands a seller's lot to a key that has been replaced](late-retry-hands-lot-to-former-owner.md) | `late-retry-hands-lot-to-former-owner` |
| [A commit that arrives late moves a group's place back](late-save-rewinds-group.md) | `late-save-rewinds-group` |
| [A first extension that came late dated the close before the last bid](late-setting-dates-close-before-last-bid.md) | `late-setting-dates-close-before-last-bid` |
| [A sweep's second look came too seldom after a withdrawal, and too often after a grant](late-withdrawal-skips-second-look.md) | `late-withdrawal-skips-second-look`, `sweeps-chase-steady-grants` |
| [A late answer from a witness cost two members their floor](late-witness-loses-floor.md) |  |
| [A worker without `--follow` ends though lots from before its start are unread](late-worker-misses-new-lots.md) | `late-worker-misses-new-lots` |
| [A later voter's signature made an honest certificate false](later-voter-spoils-certificate.md) |  |
| [A busy committee's lead passed back and forth without end](lead-chases-writers.md) |  |
| [A full link was taken for distance](lead-circles-under-load.md) | `lead-circles-under-load` |
| [`--leave-behind` counts on a node that may stop](leave-behind-ignores-ok-to-stop.md) | `leave-behind-ignores-ok-to-stop` |
| [A former member still erases the last copy at its start, if it has left the parent committee too](leaving-parent-erases-last-copy.md) | `leaving-parent-erases-last-copy` |
| [Folders that were left on old hosts formed a second committee](left-behind-folders-fork.md) | `left-behind-folders-fork`, `unheard-old-folders-fork` |
| [A node that a raise had left behind stopped `recover apply` halfway](left-behind-node-stops-apply.md) |  |
| [An entry could be both handled and a dead letter](lettered-entry-is-also-handled.md) | `lettered-entry-is-also-handled` |
| [A guest's second line could be told `not_writer`](lines-lose-their-invitation.md) |  |
| [A reader of a list stopped for ever beside idle readers](list-reader-hangs-beside-idle-readers.md) | `list-reader-hangs-beside-idle-readers` |
| [Nodes that never ran split the network's committees](listed-nodes-split-committees-for-ever.md) | `listed-nodes-split-committees-for-ever` |
| [While a recovered roster answers, a plan calls running members silent without asking them](live-roster-hides-unlisted-members.md) | `live-roster-hides-unlisted-members` |
| [Keyless look-ups broke links between nodes](locate-breaks-links.md) | `locate-breaks-links` |
| [A test misses a reply that is not the first of its message](location-behind-a-verdict-fails-test.md) |  |
| [Workers use up PostgreSQL's connections while a table is locked](locked-table-uses-up-connections.md) | `locked-table-uses-up-connections` |
| [A stalled reader of the log froze the node](log-reader-stalls.md) | `log-reader-stalls` |
| [A lone worker never delivered part of a large app](lone-worker-starves-large-app.md) | `lone-worker-starves-large-app` |
| [After a short outage a worker sleeps for a third of its lease](long-lease-sleeps-after-outage.md) | `long-lease-sleeps-after-outage` |
| [A client called an honest node a liar for a long policy](long-policy-fills-clients.md) |  |
| [A long history of policy stopped other work](long-policy-stops-other-work.md) | `readers-of-ageing-lot-stop-cleaning`, `restart-after-moves-stops-cleaning`, `trims-make-waking-unbounded`, `trimmed-queue-bars-backup`, `ten-million-trims` |
| [Each read of a namespace with a long policy stalled its committee](long-policy-wakes.md) | `long-policy-wakes` |
| [A webhook was called again sooner than it had asked](long-retry-after-is-cut-short.md) | `long-retry-after-is-cut-short` |
| [A change of several entries had no true outcome or ID](long-revocation-half-done.md) | `long-revocation-half-done`, `fate-of-half-a-change`, `long-grant-ids-differ`, `old-set-repeat-lands-again` |
| [One backup with the longest log stopped a committee until it was confirmed](longest-copy-waits-for-confirming.md) |  |
| [Entries of a history that a restore had lost replaced saved writes](lost-backup-replaces-saved-writes.md) | `lost-backup-replaces-saved-writes`, `newcomers-keep-lost-history`, `staggered-backups-never-restore`, `discard-erases-children`, `lost-backup-brings-lost-child`, `discard-waits-for-dead-parent`, `warming-blocks-discard` |
| [A lost revocation is dropped in silence unless its signer still has the right](lost-ban-needs-its-signer.md) | `lost-ban-needs-its-signer` |
| [A lost birth passed for that of a new child of the same name](lost-birth-passes-for-its-namesake.md) |  |
| [After a restore, namespaces went to a child that nobody held](lost-birth-strands-namespace.md) | `gateway-keeps-lost-child` |
| [Handovers of a lost history erased a restored committee](lost-charter-erases-restored-committee.md) | `lost-charter-erases-restored-committee`, `gateway-keeps-lost-child` |
| [A restart let a lost child's move in](lost-child-moves-in-after-a-restart.md) |  |
| [A lost child's entries spread through its parent, and replaced saved writes](lost-child-spreads-by-witness.md) | `lost-backup-brings-lost-child` |
| [A lost later closing time could not always be saved again](lost-closing-time-is-not-saved-again.md) |  |
| [The grants that a lost revocation felled stand after `ns resume`](lost-fall-is-not-repeated.md) | `lost-fall-is-not-repeated` |
| [After a recovery that loses the first change of stewards, clients refuse every node](lost-first-rotation-shuts-out-clients.md) | `lost-first-rotation-shuts-out-clients` |
| [Confirmed backups of an undone history went on beside the present one](lost-history-goes-on-beside-the-present.md) | `crash-backup-passes-over-objection`, `lost-backup-brings-lost-child` |
| [A recovery needed the key of a node that the roster listed](lost-keys-bar-recovery.md) | `lost-keys-bar-recovery` |
| [A lost leave of a catalog was repeated for the whole app](lost-leave-counts-for-app.md) |  |
| [A catalog's place from a lost era hides a trimmed listing](lost-mark-hides-trimmed-listing.md) | `lost-mark-hides-trimmed-listing` |
| [An unmounted volume left a hole in an archive](lost-mount-leaves-hole-in-archive.md) | `lost-mount-leaves-hole-in-archive` |
| [A plan waits for a retired node by a name that `--lost` takes for its living replacement](lost-name-takes-the-replacement.md) | `lost-name-takes-the-replacement` |
| [A lost node returns with an earlier decree of a higher era, and stops the present one](lost-node-brings-higher-era.md) | `lost-node-brings-higher-era` |
| [The roster's cold start waits for nodes that a decree has named lost](lost-nodes-stall-cold-start.md) | `lost-nodes-stall-cold-start` |
| [A recovery does not repeat the removal of a co-owner](lost-removal-keeps-co-owner.md) | `lost-removal-keeps-co-owner` |
| [`resume` drops a lost rotation back to an earlier owner, and the revocation behind it](lost-return-to-first-owner.md) | `lost-return-to-first-owner` |
| [An inviter's lost revocation in a catalog was repeated as a ban from the whole app](lost-revocation-bans-from-app.md) |  |
| [A new node could not join a roster that was restored while it waited](lost-roster-bars-a-new-node.md) |  |
| [A node that knows of a lost change of stewards refuses the decree](lost-rotation-bars-returning-node.md) | `lost-rotation-bars-returning-node` |
| [A client that knew a lost change of stewards never learned of the next one](lost-rotation-hides-later-stewards.md) |  |
| [After it repeats a catalog's lost rotation, `ns resume --app` opens none of the house's lots](lost-rotation-strands-apps-lots.md) | `lost-rotation-strands-apps-lots` |
| [One lost sounding left a gateway's ranges uncounted for good](lost-sounding-uncounts-ranges.md) |  |
| [A backup with an earlier era's lost entries is not joined, and displaces the later era](lost-tail-bars-join-of-copies.md) | `lost-tail-bars-join-of-copies` |
| [A newcomer that a lost history had dismissed could not take the same seat again](lost-tombstone-bars-newcomer.md) |  |
| [A namespace that is recovered without its trim cannot be exported](lost-trim-bars-export.md) | `lost-trim-bars-export` |
| [A lot that is down when a job begins from `next` is later given whole](lot-down-at-next-replays-history.md) | `lot-down-at-next-replays-history` |
| [A lot that is down when a group begins hides a later trim](lot-down-at-start-hides-later-trim.md) | `lot-down-at-start-hides-later-trim` |
| [A group is not told of a lot that a recovery lost and the app made again](lot-made-again-rewinds-group.md) | `lot-made-again-rewinds-group` |
| [A bidder that a lot has granted can shut out the app's guests](lots-own-bidder-shuts-out-guests.md) | `lots-own-bidder-shuts-out-guests` |
| [A lot's own withdrawals starved the app's](lots-withdrawals-starve-app-withdraw.md) | `lots-withdrawals-starve-app-withdraw` |
| [A node could have searched for a key that got another gateway's answers](manifest-names-too-short.md) |  |
| [One connection's follows froze a node](many-follows-freeze-node.md) | `many-follows-freeze-node` |
| [Sound nodes closed a TypeScript reader of many follows again and again](many-follows-keep-typescript-reconnecting.md) | `many-follows-keep-typescript-reconnecting` |
| [A client with very many follows never resumed](many-follows-never-resume.md) | `many-follows-never-resume`, `dead-committee-holds-up-list` |
| [Thousands of lost committees did not fit in one decree](many-lost-committees-bar-recovery.md) | `many-lost-committees-bar-recovery` |
| [A reader of many namespaces passed the memory budget](many-lots-pass-budget.md) | `many-lots-pass-budget` |
| [A stream of several namespaces missed entries that were written after it opened](many-namespace-stream-starts-late.md) | `many-namespace-stream-starts-late` |
| [A leave that outgrows a message stops every catch-up of its committee](many-retentions-bar-catch-up.md) | `many-retentions-bar-catch-up`, `large-first-policies-bar-catch-up` |
| [Many retentions made every retention late](many-retentions-run-late.md) | `many-retentions-run-late` |
| [A member on a thin link never caught up, if its committees had different leaders](many-sources-restart-copies.md) | `many-sources-restart-copies` |
| [`may-write` says yes in a frozen namespace](may-write-ignores-freeze.md) | `may-write-ignores-freeze` |
| [`may-write` exits 0 after a soft close whose last data has been dropped](may-write-misses-soft-close.md) | `may-write-misses-soft-close` |
| [A member never came to hold a namespace's certified head](member-never-holds-namespace.md) |  |
| [A cursor with no lineage is told to keep nothing](mid-log-reader-keeps-nothing.md) | `mid-log-reader-keeps-nothing` |
| [`--new-disk` refuses a founder whose journal is gone, and says that it never ran](missing-journal-bars-new-disk.md) | `missing-journal-bars-new-disk` |
| [A mistyped log level kept an upgraded node from starting](mistyped-log-level-stops-upgrade.md) |  |
| [A member that gets a namespace back counts a key's old writes all at once](move-back-counts-writes-again.md) | `move-back-counts-writes-again` |
| [`ns move` did not look at where the committee was going](move-back-is-ignored.md) | `move-back-is-ignored`, `move-to-drained-waits-for-ever` |
| [`ns move` failed when a restarted node took the lead](move-fails-on-stale-admin-token.md) | `move-fails-on-stale-admin-token` |
| [A move after a restore handed a namespace to a child that nobody held](move-hands-namespace-to-lost-child.md) |  |
| [`ns move` did not pin its members](move-is-undone.md) | `move-is-undone`, `move-in-place-not-kept` |
| [After a move, the former members' nightly job replaces the last good backups](move-lets-empty-backup-replace.md) | `move-lets-empty-backup-replace` |
| [Members whose folders were moved wait for ever for a dead node that holds no seat](moved-folders-wait-for-dead-node.md) | `moved-folders-wait-for-dead-node` |
| [After a recovery from a full member and a move, no backup of the namespace is usable](moved-lot-loses-its-leave.md) | `moved-lot-loses-its-leave` |
| [Named writes ended `unknown` before they were in TypeScript's outbox](named-writes-miss-outbox.md) | `named-writes-miss-outbox` |
| [An app's guest could write to a catalog that the app listed](nested-catalog-takes-app-invitation.md) | `nested-catalog-takes-app-invitation` |
| [A member at a new address never caught up](new-address-deadlocks-committee.md) | `new-address-deadlocks-committee` |
| [A gateway that started first never learned the others' new addresses](new-addresses-strand-gateway.md) | `new-addresses-strand-gateway` |
| [A running client never learned of a new certificate authority, and its follow said nothing](new-authority-strands-follow.md) | `new-authority-strands-follow` |
| [A node judges by a roster that it has not read yet](new-disk-calls-network-outdated.md) | `new-disk-calls-network-outdated` |
| [A full node that got a larger disk did not get its seats back](new-disk-loses-seats-to-one-site.md) | `new-disk-loses-seats-to-one-site` |
| [A joined node with a new disk never got its seats back](new-disk-never-replaced.md) | `new-disk-never-replaced` |
| [An outsider on a new disk stalls the roster's cold start, and `status` says to start it](new-disk-outsider-stalls-cold-start.md) | `new-disk-outsider-stalls-cold-start` |
| [A new disk scattered a moved namespace](new-disk-scatters-moved-namespace.md) | `new-disk-scatters-moved-namespace` |
| [A client called an honest node a liar just after a recovery](new-eras-answer-is-called-a-lie.md) |  |
| [A member with a new key and a nearly full one passed the lead back and forth](new-key-and-full-member-pass-the-lead.md) |  |
| [A move whose leader changed early was finished without its pin](new-leader-moves-unpinned.md) | `move-loses-pin-at-restart` |
| [Each new leader gave every key its whole amount again](new-leader-renews-rates.md) |  |
| [A lot that was being created got an owner who had been removed](new-lot-keeps-removed-owner.md) | `new-lot-keeps-removed-owner` |
| [A ticket of an operator's new key does not replace its earlier one](new-operator-key-replaces-no-ticket.md) | `new-operator-key-replaces-no-ticket` |
| [Loosening a rate locked a key out for hours](new-rate-locks-out-rested-key.md) | `new-rate-locks-out-rested-key` |
| [A newcomer whose backup held a lost child took a namespace from the whole network](newcomer-with-lost-child-strands-namespace.md) | `crash-backup-passes-over-objection` |
| [Short requests for the newest entry made a node copy it without bound](newest-requests-swell-node.md) | `newest-requests-swell-node` |
| [Cursors from before the first entry were wrong](next-cursor-has-no-root.md) | `next-cursor-has-no-root`, `future-start-false-alarm`, `earliest-cursor-trimmed`, `earliest-follow-fails-on-trim` |
| [A group that began with the next entries got an old close, and missed a new one](next-group-gets-wrong-closes.md) | `next-group-gets-wrong-closes` |
| [A follow from `next` that waited for its namespace missed the first bids](next-with-wait-skips-first-bids.md) | `next-with-wait-skips-first-bids` |
| [One bad byte in a survivor's last seconds loses later writes, though another backup holds that entry](no-backup-fills-bad-tail.md) | `no-backup-fills-bad-tail` |
| [A disk with no inodes left stopped the node, and `doctor` called it fine](no-inodes-looks-roomy.md) | `no-inodes-looks-roomy` |
| [`node init` saved settings that it refused, and other commands did not read them](node-commands-and-their-settings.md) |  |
| [Nodes went on by a lost roster that was recovered empty](nodes-keep-the-lost-roster.md) | `nodes-keep-the-lost-roster` |
| [Nodes reuse numbers after a rollback that their restart notes prove](note-proves-rollback-in-vain.md) | `note-proves-rollback-in-vain` |
| [`ns set --max-size` put back an age that had just been lifted](ns-set-restores-lifted-retention.md) | `ns-set-restores-lifted-retention`, `three-sets-restore-retention` |
| [Three commands reported a sent change as never sent, or not at all](null-id-lands.md) | `null-id-lands`, `submit-ignores-first-signal` |
| [A worker whose places are numbers skips entries after a restore of its database](numbered-places-skip-after-restore.md) | `numbered-places-skip-after-restore` |
| [A proposal with a later number put back a lifted age](numbered-proposal-restores-retention.md) | `numbered-proposal-restores-retention` |
| [Every numeric ID was the same ID in TypeScript](numeric-ids-collide.md) | `numeric-ids-collide` |
| [`ok-to-stop` counts on a restarted node that does not sign yet](ok-to-stop-counts-starting-node.md) | `ok-to-stop-counts-starting-node` |
| [Two operators were still both told that they may stop](ok-to-stop-ignores-newcomer.md) | `ok-to-stop-ignores-newcomer`, `ok-to-stop-unreached-node`, `ok-to-stop-forgets-notice`, `later-move-undoes-ok-to-stop` |
| [`ok-to-stop` approved an outage in four ways](ok-to-stop-namesake.md) | `ok-to-stop-namesake`, `ok-to-stop-many-seats`, `ok-to-stop-only-bridge`, `ok-to-stop-mixed-releases`, `ok-to-stop-silent-leader` |
| [Replacing a node's key could stop a committee, or never end](old-and-new-keys-count-as-two.md) | `power-cut-in-rotate-key-stops-network`, `two-rotations-leave-no-spare`, `repeated-rotation-waits-for-ever`, `drained-node-loses-seat-to-new-key`, `rotation-ends-reinstalled-node`, `cut-rotation-stops-every-repair`, `cut-rotation-bars-backup`, `self-finished-rotation-swallows-the-next` |
| [A backup from before 0.4.0 that was written back in place passed for the original](old-backup-in-place-forks.md) | `old-backup-in-place-forks`, `old-backup-without-token-forks` |
| [An old bad block costs a killed node's backup its last writes in every namespace](old-bad-block-drops-journal-tail.md) | `old-bad-block-drops-journal-tail` |
| [What a leader had said before a restore let in a charter that the restore had undone](old-claim-lets-lost-charter-in.md) |  |
| [A command that 0.4.0 had saved was refused when it was repeated](old-command-repeats-as-conflict.md) |  |
| [A payload that was deleted under 0.4.0 stays on the disks](old-deletion-is-never-erased.md) | `old-deletion-is-never-erased` |
| [`--arrive` took a half-copied folder of a release before 0.5.0](old-half-copied-folder-arrives.md) |  |
| [The folder on a moved node's old host ran as a duplicate for ever](old-host-twin-never-exits.md) | `old-host-twin-never-exits` |
| [A note on a node's old host made a known copy count at once](old-hosts-note-hides-copy.md) | `old-hosts-note-hides-copy` |
| [A dropped plan and a later change of stewards barred every recovery](old-plan-and-rotation-bar-recovery.md) | `old-plan-and-rotation-bar-recovery` |
| [An old proposal closed a lot at once](old-proposal-closes-lot-at-once.md) | `old-proposal-closes-lot-at-once` |
| [A setting that 0.2.0 accepted barred every new member of the roster's committee](old-roster-setting-bars-members.md) | `old-roster-setting-bars-members` |
| [Repeating an old trim after a recovery dropped writes that the new era saved](old-trim-drops-new-era.md) | `old-trim-drops-new-era` |
| [One bad line made dead letters of all that were gathered with it](one-bad-order-buries-gathered-ones.md) | `one-bad-order-buries-gathered-ones` |
| [One character that the database cannot hold stops the booking of every lot](one-character-stops-postgres-sink.md) | `one-character-stops-postgres-sink` |
| [One gateway could end a client's follows as `diverged`](one-gateway-says-diverged.md) | `one-gateway-says-diverged` |
| [One anonymous GET aborted any node](one-get-aborts-node.md) | `one-get-aborts-node` |
| [One bidder's payload ended every PostgreSQL worker](one-order-ends-every-postgres-worker.md) | `one-order-ends-every-postgres-worker`, `duplicate-order-ends-postgres-workers` |
| [A trim of a few entries costs a recovery all that a survivor has copied](one-trim-costs-survivors-copy.md) | `one-trim-costs-survivors-copy` |
| [A client that could reach only one URL was never told that a restore had shortened its log](one-url-never-hears-of-restore.md) | `one-url-never-hears-of-restore` |
| [A program that deletes a namespace which it follows drops a new era's writes](open-follow-renews-old-deletion.md) | `open-follow-renews-old-deletion` |
| [A program that trims what its follow gave it drops a new era's writes](open-follow-renews-old-trim.md) | `open-follow-renews-old-trim` |
| [An operator could fill other operators' disks for good](operator-floods-roster.md) | `operator-floods-roster`, `repeated-add-never-finishes` |
| [One inviter, or plain trims, used up a policy for everybody](operator-freezes-roster.md) | `operator-freezes-roster`, `inviter-locks-out-owner`, `trims-run-out` |
| [An operator could list another's address and pose as its node](operator-poses-as-another.md) |  |
| [One operator could take a namespace for itself](operator-takes-namespace.md) | `operator-takes-namespace` |
| [An ordered write was unknown, and the next one saved](ordered-saved-after-unknown.md) | `ordered-saved-after-unknown` |
| [An idle ordered writer went on past writes that a recovery had lost](ordered-writer-passes-lost-writes.md) |  |
| [Entries of `clients.origins` that could never match were taken in silence](origin-typo-shuts-out-page.md) | `origin-typo-shuts-out-page` |
| [A read with only a token never timed out beside other reads](other-pages-hide-doubt.md) |  |
| [Other content under a gathered write's ID was told `saved`](other-payload-under-gathered-id-is-saved.md) | `other-payload-under-gathered-id-is-saved` |
| [Nodes were slow to read a recovered roster after a long outage](outage-delays-recovered-roster.md) |  |
| [After a short outage at the closing time, a watch went on showing the lot as open](outage-delays-the-watch.md) | `outage-delays-the-watch` |
| [A short outage made most of an ordered writer's resent writes expire](outage-scrambles-recovered-outbox.md) | `outage-scrambles-recovered-outbox` |
| [An app's ban left the outbox before its sweep](outbox-drops-app-ban-before-its-sweep.md) | `outbox-drops-app-ban-before-its-sweep` |
| [TypeScript's outbox keeps a worker's records for the next run](outbox-revives-dead-worker.md) |  |
| [A catalog's ban that the outbox sent reached no lot](outbox-revocation-sweeps-nothing.md) | `outbox-revocation-sweeps-nothing` |
| [An app's guest can list lots in a nested catalog where only sellers have listed](outer-guest-enters-sellers-catalog.md) | `outer-guest-enters-sellers-catalog` |
| [A catalog's owner can revoke a seller's own admins](overseer-revokes-sellers-admin.md) |  |
| [A proposal that was overtaken on its way put back a lifted limit](overtaken-proposal-restores-limit.md) |  |
| [A change of leader forgot the namespaces that waited for a committee](own-committee-forgotten.md) | `own-committee-forgotten`, `placement-forgotten-at-handover` |
| [The leads of namespaces' own committees were never evened out](own-committees-keep-one-leader.md) | `own-committees-keep-one-leader` |
| [A client's own receipts let its trim of what it read drop a new era's writes](own-writes-renew-old-trim.md) | `own-writes-renew-old-trim` |
| [TypeScript gathered for joint owners, who cannot sign a batch](owners-writer-is-refused-as-malformed.md) | `owners-writer-is-refused-as-malformed` |
| [Readers could fill a policy by listing themselves as they left](padded-leaves-fill-policy.md) | `padded-leaves-fill-policy` |
| [After a recovery, the example's page says that a lost bid has won](page-calls-lost-bid-the-winner.md) | `page-calls-lost-bid-the-winner` |
| [A member of a parent could list the namespaces of a child that had moved away from it](parent-lists-childs-namespaces.md) |  |
| [A parent stopped objecting before it had borne a lost child again](parent-stops-objecting-too-soon.md) | `crash-backup-passes-over-objection` |
| [A batch without its first entry timed out, and was never refused](partial-batch-is-never-refused.md) | `partial-batch-is-never-refused` |
| [A revocation in a copy that a recovery passes over is not in force](passed-over-copy-loses-revocation.md) | `passed-over-copy-loses-revocation`, `passed-over-roster-loses-removal` |
| [A moment over the quota ends every following worker of an app](passing-quota-ends-workers.md) | `passing-quota-ends-workers` |
| [After repeated partial cuts, a failover took 12 s](patient-leader-delays-failover.md) |  |
| [A paused TypeScript client made a spare dial for each slow answer](paused-client-dials-again.md) |  |
| [An export that spanned a recovery accused an honest committee of certifying two policies](paused-export-accuses-committee.md) | `paused-export-accuses-committee` |
| [A TypeScript follow timed out 30 s after its program had paused](paused-follow-times-out.md) | `paused-follow-times-out` |
| [One paused host let a bid land after the close](paused-leader-late-bid.md) | `paused-leader-late-bid` |
| [A member that was paused during a move erases the last copy as it wakes](paused-member-erases-last-copy.md) | `paused-member-erases-last-copy` |
| [Bids landed after a close that had passed while the members were paused](paused-members-take-late-bids.md) |  |
| [A node of the roster could ask costly questions without limit](peer-floods.md) |  |
| [Nodes never got past the first address of a peer's name](peer-name-first-address.md) | `peer-name-first-address` |
| [A `pipe` job that trims fails at every run after a recovery that lost nothing](pipe-that-trims-sticks-after-recovery.md) | `pipe-that-trims-sticks-after-recovery` |
| [A role that fell in the catalog stayed in the app's lots](plain-fall-spares-thiefs-app-role.md) | `plain-fall-spares-thiefs-app-role` |
| [A long move set off the alert for gated replicas](plain-move-pages-gated.md) | `plain-move-pages-gated` |
| [A plan found no node, since all that were left had new keys](plan-finds-no-node-under-new-key.md) |  |
| [A recovery ignored silent nodes that only the steward knew](plan-ignores-silent-later-nodes.md) | `plan-ignores-silent-later-nodes` |
| [A plan replaces a committee whose newcomers are only down, and names neither](plan-ignores-silent-newcomers.md) | `plan-ignores-silent-newcomers` |
| [A plan finds nothing to recover, though a kept committee has lost all its members](plan-misses-moved-committees-loss.md) |  |
| [A plan saw nothing to recover in a committee that had stalled in a move](plan-misses-uncertified-move.md) |  |
| [The manual's steps leave out a damaged survivor's sound writes, and say nothing](plan-passes-over-set-aside-survivor.md) | `plan-passes-over-set-aside-survivor` |
| [A recovery gave private payloads to a removed operator](plan-seats-removed-operator.md) | `plan-seats-removed-operator` |
| [A recovery passed over a silent retired member that held the only copy](plan-skips-retired-members.md) | `plan-skips-retired-members` |
| [A former owner's false copy defeated later withdrawals](planted-copy-defeats-app-withdraw.md) | `planted-copy-defeats-app-withdraw` |
| [A gathered write was saved again under `?id=`](plus-in-query-saves-twice.md) |  |
| [An idle node turns away callers who ask for a small policy](policy-calls-wait-in-one-line.md) | `policy-calls-wait-in-one-line` |
| [A tag that was used again made an honest node a liar](policy-page-comes-twice.md) | `policy-page-comes-twice`, `policy-fetch-one-timeout` |
| [A TypeScript client that polled one lot waited for ever for another](polling-keeps-cut-off-node.md) | `polling-keeps-cut-off-node` |
| [Behind pgbouncer, one pipe's rows go into another pipe's table](pooler-crosses-tables.md) | `pooler-crosses-tables` |
| [`pipe` fails for a database user that may not create tables, though they exist](postgres-sink-demands-create.md) | `postgres-sink-demands-create` |
| [`--seek` exits 0, but does not move a group that is booked in PostgreSQL](postgres-sink-ignores-seek.md) | `postgres-sink-ignores-seek` |
| [Private reads waited 10 minutes after slow clocks were put right](private-reads-wait-for-clocks.md) | `fast-clock-stops-private-reads`, `challenge-hides-last-entries` |
| [A `problem` event erased the reader's place](problem-event-forgets-place.md) | `problem-event-forgets-place` |
| [A proposed `ns set --max-size` put back an age that had been lifted](proposal-restores-lifted-retention.md) | `proposal-restores-lifted-retention` |
| [A first `--extend` that is proposed ignores the data before it](proposed-extend-ignores-last-bid.md) | `proposed-extend-ignores-last-bid` |
| [A proposed first `--extend` needs an admin to submit it](proposed-extend-needs-an-admin.md) | `proposed-extend-needs-an-admin` |
| [A proposed removal misses an operator that has changed its key](proposed-removal-misses-rotated-operator.md) | `proposed-removal-misses-rotated-operator` |
| [One caller's write through a proxy lets another's deletion drop a new era's writes](proxy-deletes-new-era.md) | `proxy-deletes-new-era` |
| [The proxy drops a worker whose caller calls every second](proxy-drops-calling-worker.md) | `proxy-drops-calling-worker` |
| [The proxy gave IDs that are not UTF-8 one meaning](proxy-ids-collide.md) | `proxy-ids-collide` |
| [The proxy ignored `Idempotency-Key` on batches and changes](proxy-ignores-idempotency-key.md) | `proxy-ignores-idempotency-key` |
| [The proxy collects bodies outside its budget](proxy-keeps-chunks-of-bodies.md) |  |
| [The proxy kept the shares and places of dead workers](proxy-keeps-dead-workers.md) | `abandoned-delete-keeps-shares-for-ever`, `failed-workers-use-up-proxy` |
| [Many reads of large entries through one client overflowed its node](proxy-reads-overflow-node.md) | `proxy-reads-overflow-node` |
| [A short read through the proxy waited 40 ms on a kept connection](proxy-small-read-waits.md) | `proxy-small-read-waits` |
| [A proxy's stream that cannot start answers 200, and never says why](proxy-stream-hides-why.md) | `proxy-stream-hides-why` |
| [The proxy silently chose between two IDs for one write](proxy-takes-one-of-two-ids.md) |  |
| [A proxy's worker of a large app could not give its places](proxy-worker-cannot-give-its-places.md) | `proxy-worker-cannot-give-its-places` |
| [In Python, a read of an app from "last" now begins with an empty batch](python-app-from-last-gets-empty-batch.md) | `python-app-from-last-gets-empty-batch` |
| [Closing a Python reader while it raised froze the interpreter](python-close-deadlock.md) | `python-close-deadlock` |
| [Closing a Python client makes follows of apps and groups raise](python-close-fails-app-follow.md) | `python-close-fails-app-follow` |
| [Ctrl-C in a Python reader lost an entry](python-ctrl-c-skips-entry.md) | `python-ctrl-c-skips-entry` |
| [Python saved a cursor through another user's link](python-cursor-follows-planted-link.md) |  |
| [Writes made by exit handlers were dropped in Python](python-exit-handlers-drop-writes.md) | `python-exit-handlers-drop-writes`, `worker-thread-drops-writes`, `destructor-write-panics` |
| [`False` or 0 as a limit dropped every bid](python-false-limit-drops-all-bids.md) | `python-false-limit-drops-all-bids` |
| [A program that stores its batches' cursors misses a trim after a first read with no entries](quiet-first-read-stores-no-start.md) | `quiet-first-read-stores-no-start` |
| [A round of catch-up took as long as the committee was large or old](quiet-namespaces-stall-catch-up.md) | `quiet-namespaces-stall-catch-up`, `old-ids-stall-catch-up` |
| [A new leader copied a quiet namespace to sites that it did not ask for](quiet-placement-ignored.md) | `quiet-placement-ignored` |
| [A named batch that Safari repeated was a conflict](randomized-signer-repeats-as-conflict.md) |  |
| [One namespace's readers, or one app's sleeping namespaces, took everybody's turns](ranges-wait-behind-others.md) |  |
| [After a recovery, a member dropped entries under the lost era's floor](reader-gets-entry-that-a-member-dropped.md) |  |
| [A reader inside the surviving start of a cut batch was not told to undo it](reader-inside-cut-batch-goes-on.md) |  |
| [A reader is told to keep entry 1 of a namespace that was lost whole](reader-keeps-lost-creation.md) | `reader-keeps-lost-creation` |
| [A reader was told to undo entries that a later recovery had kept](reader-undoes-entries-that-came-back.md) |  |
| [The outside check's own readers fell behind on a starved host](readers-behind-on-a-starved-host.md) |  |
| [Readers held up writes on a member's link](readers-hold-up-writes.md) | `readers-hold-up-writes` |
| [Readers left a third of a thin link idle](readers-rest-until-the-next-review.md) |  |
| [Readers of one namespace shut out `revoke`, and small reads, in another](readers-shut-out-revoke.md) | `readers-shut-out-revoke`, `large-policy-shuts-out-revoke` |
| [An idle leader with no majority stayed ready](ready-without-majority.md) | `ready-without-majority` |
| [A distant leader keeps the lead for ten minutes](recalled-trip-keeps-distant-leader.md) |  |
| [In two recorded runs with recoveries, a group missed entries](record-finds-group-without-entries.md) |  |
| [After a recovery of a catalog, a trim of unread listings is not reported](recovered-catalog-hides-later-trim.md) | `recovered-catalog-hides-later-trim` |
| [After a recovery, a crowding namespace waits 64 times `lasting` before it moves](recovered-crowder-waits-64-times.md) | `recovered-crowder-waits-64-times` |
| [After a recovery, some nodes never serve a namespace whose own committee lost nothing](recovered-half-hides-own-committee.md) | `recovered-half-hides-own-committee` |
| [After a recovery, `ns show` names the wrong committee and `ns move` fails](recovered-lot-cannot-be-moved.md) | `recovered-lot-cannot-be-moved` |
| [After a recovery, PostgreSQL was not told of a close again](recovered-lot-is-not-told-closed-again.md) | `recovered-lot-is-not-told-closed-again` |
| [After an upgrade, clients of 0.5.0 timed out in a namespace that was ever recovered](recovered-lot-shuts-out-old-clients.md) | `recovered-lot-shuts-out-old-clients` |
| [Members that a recovered roster did not list were neither found nor replaced](recovered-roster-lacks-members.md) |  |
| [One random restore in 2,500 stalled or replaced too much](recoveries-that-stall.md) |  |
| [After a recovery, a survivor counts every key's writes twice](recovery-counts-writes-again.md) | `recovery-counts-writes-again` |
| [A recovery lost a dead letter, and nobody was told](recovery-drops-letter-in-silence.md) | `recovery-drops-letter-in-silence` |
| [A recovery undid a new operator's withdrawal of a ticket](recovery-drops-new-operators-withdrawal.md) | `recovery-drops-new-operators-withdrawal` |
| [A recovery dropped saved writes that lay in the survivor's journal](recovery-drops-writes-on-survivors-disk.md) | `recovery-drops-writes-on-survivors-disk` |
| [A long revocation that spanned a recovery was told `saved` with its first entry lost](recovery-halves-saved-revocation.md) | `recovery-halves-saved-revocation` |
| [A namespace's recovery keys could neither take it over nor resume it after a decree](recovery-keys-cannot-thaw.md) | `recovery-keys-cannot-thaw` |
| [A recovery forgets the members that `ns move` chose](recovery-loses-the-pin.md) | `recovery-loses-the-pin` |
| [A recovery leaves out a survivor's last writes](recovery-omits-last-half-second.md) |  |
| [A recovery gives a seller's lot back to the catalog's former owner](recovery-restores-former-overseer.md) | `recovery-restores-former-overseer` |
| [A recovery that loses nothing brings back erased entries](recovery-revives-erased-entries.md) | `recovery-revives-erased-entries` |
| [A recovery revives a removed operator's ticket, and lifts the app's quota](recovery-revives-removed-operators-ticket.md) | `recovery-revives-removed-operators-ticket` |
| [After a recovery a group gives new entries under numbers that it has already given](recovery-rewinds-group-silently.md) | `recovery-rewinds-group-silently` |
| [A refused `app grant` reached later lots](refused-app-grant-reaches-later-lots.md) | `refused-app-grant-reaches-later-lots` |
| [A plan that `apply` turned down has a later one replace a whole committee](refused-apply-replaces-whole-committee.md) | `refused-apply-replaces-whole-committee` |
| [A node that one peer refused read the roster without end](refused-node-keeps-reading-roster.md) |  |
| [A rotation that was refused ended the app's recovery keys](refused-rotation-ends-recovery-keys.md) | `refused-rotation-ends-recovery-keys` |
| [A refused `ns set` made a private lot public](refused-set-makes-public.md) | `refused-set-makes-public` |
| [A rejected notice of a dead letter was given again at once, for ever](rejected-notice-spins-worker.md) | `rejected-notice-spins-worker` |
| [A member that rejected a batch elected its two holders in turn](rejecting-member-elects-in-turn.md) |  |
| [A relay could read a private namespace with a reader's token](relay-reuses-readers-token.md) | `relay-reuses-readers-token` |
| [Honest relays were taken for forgers after a move](relays-shunned-after-a-move.md) |  |
| [A lot that was listed again missed a ban's fall](relisted-lot-keeps-fallen-grants.md) | `relisted-lot-keeps-fallen-grants` |
| [A removed operator goes on writing through its former key's grants](removal-spares-former-keys-grants.md) | `removal-spares-former-keys-grants` |
| [A repair waited for consent, and nothing said so](repair-awaits-consent-in-silence.md) | `repair-awaits-consent-in-silence` |
| [A repair was begun and called off for ever](repair-is-called-off-for-ever.md) |  |
| [After a change of members, an empty backup still replaces the last good one](repair-lets-empty-backup-replace.md) | `repair-lets-empty-backup-replace` |
| [A node that led many committees never repaired some](repair-skips-committees.md) | `repair-skips-committees` |
| [A command with `--close-at 1h` was refused when it was repeated](repeat-with-close-at-is-refused.md) | `repeat-with-close-at-is-refused` |
| [A repeated `apply` founded a committee again after it had moved](repeated-apply-founds-era-twice.md) |  |
| [A repeated `apply` leaves half a seed on a node for ever](repeated-apply-leaves-half-a-seed.md) | `repeated-apply-leaves-half-a-seed` |
| [A repeated `recover apply` says to plan again over its own half-loaded seed](repeated-apply-says-plan-again.md) | `repeated-apply-says-plan-again` |
| [A member whose seed was ready only after a move kept its seat](repeated-apply-strands-a-member.md) | `repeated-apply-strands-a-member` |
| [Listing a partner's lot again made an empty twin](repeated-create-makes-twin-namespace.md) | `repeated-create-makes-twin-namespace` |
| [A repeated `ns set --extend --id` undid a later closing time](repeated-extend-undoes-later-close.md) | `repeated-extend-undoes-later-close` |
| [A key that a list repeated broke a retry, and could stop a revocation](repeated-key-breaks-retry.md) | `repeated-key-breaks-retry`, `repeated-key-stops-revocation` |
| [A move that was asked for again and again never began while a member was down](repeated-move-never-begins.md) |  |
| [A repeated name let an ordered write pass an earlier one](repeated-name-breaks-order.md) | `repeated-name-breaks-order`, `named-list-repeat-times-out`, `recovered-named-writes-expire` |
| [Repeating `node retire NAME --wait` retires the replacement of that name for ever](repeated-retire-takes-the-replacement.md) | `repeated-retire-takes-the-replacement` |
| [A repeated rotation of an app exits 0 although it missed a lot](repeated-rotation-hides-missed-lot.md) | `repeated-rotation-hides-missed-lot` |
| [A repeated `ns trim --id` dropped the writes of a new era](repeated-trim-command-drops-new-era.md) | `repeated-trim-command-drops-new-era` |
| [`node backup --replace` destroyed the last copy in three more ways](replace-destroys-last-copy-again.md) | `replace-destroys-last-copy-again`, `replace-destroys-earlier-era`, `replace-destroys-rolled-back-history` |
| [`node backup --replace` overwrites an unfinished copy that a plan could use](replace-overwrites-unfinished-copy.md) | `replace-overwrites-unfinished-copy` |
| [A replaced committee saves writes beside a node that holds the decree](replaced-committee-never-asks-informed-node.md) | `replaced-committee-never-asks-informed-node`, `retired-lost-majority-saves-writes`, `drained-node-misses-its-drain` |
| [A replaced operator's key took a node through a recovery](replaced-operator-key-takes-node-in-recovery.md) | `replaced-operator-key-takes-node-in-recovery` |
| [A catalog's replaced recovery key took its lots](replaced-recovery-key-takes-apps-lots.md) | `replaced-recovery-key-takes-apps-lots` |
| [A request that is replaced gives back its credit too soon](replaced-writes-depose-leader.md) | `replaced-writes-depose-leader`, `forger-gets-gateway-quarantined`, `fills-scan-every-follow` |
| [An entry that was rejected again left no dead letter](replayed-order-gets-no-letter.md) | `replayed-order-gets-no-letter` |
| [Callers with no key make a node hold gigabytes outside its budget](requests-pass-the-budget.md) | `burst-of-fills-passes-budget`, `locates-pass-budget`, `tiny-chunks-pass-budget`, `waiting-posts-pass-budget`, `follows-pass-budget`, `policy-calls-pass-budget`, `answered-pings-keep-memory` |
| [A reset on a link could abort a node](reset-link-aborts-node.md) | `reset-link-aborts-node` |
| [A pinned committee that grew and shrank again dropped the nodes that `ns move` had chosen](resize-evicts-chosen-members.md) | `resize-evicts-chosen-members` |
| [One reader's wait let others read what had aged out](respite-serves-aged-entries.md) | `respite-serves-aged-entries` |
| [Behind pgbouncer, a restart of PostgreSQL ends a following pipe](restart-behind-pooler-ends-follower.md) | `restart-behind-pooler-ends-follower` |
| [A leader that had restarted gave a key another amount](restart-renews-rates.md) |  |
| [The example's auctioneer could die just after a restart](restarted-auctioneer-dies.md) |  |
| [After a proxy's restart, one caller's write lets another's trim drop a new era's writes](restarted-proxy-renews-old-trim.md) | `restarted-proxy-renews-old-trim` |
| [A trim that is repeated through a restarted proxy drops a new era's writes](restarted-proxy-trims-new-era.md) | `restarted-proxy-trims-new-era` |
| [The lead went round without a fault to cause it](restless-leads.md) |  |
| [Former members that were restored in place did not know that they were copies](restore-in-place-forks.md) | `restore-in-place-forks` |
| [Restored former members revived their committee](restored-ex-members-fork.md) | `restored-ex-members-fork`, `two-restores-fork`, `restored-founder-forks` |
| [A power cut soon after a restore emptied the files of a member that had acknowledged writes](restored-files-never-flushed.md) | `restored-files-never-flushed` |
| [A restored committee gave numbers in a namespace whose own committee lived elsewhere](restored-parent-forks-living-child.md) | `restored-parent-forks-living-child`, `leaderless-child-is-forked` |
| [A restored parent trimmed the namespace of a child that lived elsewhere](restored-parent-trims-living-child.md) |  |
| [Restoring the roster stopped a committee that had lost nothing](restored-roster-stops-intact-committee.md) | `restored-parent-forks-living-child` |
| [A restored roster undid new addresses, and stopped a committee that had lost nothing](restored-roster-undoes-new-addresses.md) | `restored-parent-forks-living-child` |
| [A restored database forgets a lot whose listing was trimmed](restored-table-forgets-unlisted-lot.md) | `restored-table-forgets-unlisted-lot` |
| [About one random restore in 2,200 stalled, misled or lost an entry](restores-that-still-fail.md) |  |
| [A TypeScript writer's write that was submitted again could pass an earlier one](resubmitted-write-passes-earlier.md) | `resubmitted-write-passes-earlier` |
| [`write` exited 1 with writes saved and not reported](results-lost-exit-1.md) | `results-lost-exit-1` |
| [A resumption dropped a later closing time in silence](resume-drops-later-closing-time.md) | `resume-drops-later-closing-time` |
| [A resumption keeps an owner whom a left-out copy rotated out and revoked](resume-keeps-ousted-owner.md) | `resume-keeps-ousted-owner` |
| [A resumption made a private namespace public again](resume-makes-private-lot-public.md) | `resume-makes-private-lot-public` |
| [A namespace that is resumed before `apply` ends opens without its lost revocations](resume-outruns-lost-revocations.md) | `resume-outruns-lost-revocations` |
| [A resumption reopened a closed auction](resume-reopens-closed-auction.md) | `resume-reopens-closed-auction` |
| [A recovery revived a replaced recovery key](resume-revives-replaced-recovery-key.md) | `resume-revives-replaced-recovery-key` |
| [A resumption split a lost placement, and never opened the namespace](resume-splits-lost-placement.md) | `resume-splits-lost-placement` |
| [`resume` cannot repeat a later era's lost `--grants after`, and leaves the namespace shut](resume-stops-at-lost-fall.md) | `resume-stops-at-lost-fall` |
| [A resume opens a namespace whose deletion a full survivor had carried out](resume-undoes-a-full-survivors-deletion.md) | `resume-undoes-a-full-survivors-deletion` |
| [`ns resume --app` repeats a ban in the catalog, and opens a lot without it](resumed-app-opens-lot-without-ban.md) | `resumed-app-opens-lot-without-ban` |
| [`ns resume --app` opened a lot that lacked the app's bans](resumed-lot-lacks-the-apps-ban.md) | `resumed-lot-lacks-the-apps-ban` |
| [A resumed `read --cursor` joins its first entry to a torn line](resumed-read-joins-two-lines.md) | `resumed-read-joins-two-lines` |
| [A retention made a backup start again without end](retention-restarts-backup-for-ever.md) | `retention-restarts-backup-for-ever` |
| [`node retire` of a fallen operator's node recorded nothing](retire-of-fallen-node-is-undone.md) | `retire-of-fallen-node-is-undone` |
| [`retire --wait` returned while the node still voted](retire-wait-returns-early.md) | `retire-wait-returns-early` |
| [A retired founder's key stayed good at its first address](retired-founder-believed.md) |  |
| [Nobody calls a lost node once it is retired](retired-lost-nodes-are-never-called.md) | `retired-lost-nodes-are-never-called` |
| [A retired node keeps forgetting that it is retired, and holds its clients](retired-node-forgets-it-is-retired.md) | `retired-node-forgets-it-is-retired`, `retired-node-leaves-stream-silent` |
| [Retired nodes that run again hold up clients, and mislead `status`](retired-node-holds-clients.md) | `retired-node-holds-clients` |
| [Retiring a node by its former key retires nothing](retiring-former-key-retires-nothing.md) | `retiring-former-key-retires-nothing` |
| [A saved line was refused when it was retried twice](retried-order-is-refused-yet-saved.md) | `retried-order-is-refused-yet-saved` |
| [An interrupted `ns resume` is a conflict when it is repeated under its ID](retried-resume-is-a-conflict.md) | `retried-resume-is-a-conflict` |
| [A retried rotation exits 0 and hands nothing on](retried-rotation-hands-nothing-on.md) | `retried-rotation-hands-nothing-on` |
| [An `ns set` that lost an answer left a lifted age in force](retried-set-restores-retention.md) | `retried-set-restores-retention` |
| [A retry of a trim that was told `other_era` dropped the new era's writes](retried-trim-drops-new-era.md) | `retried-trim-drops-new-era` |
| [A write that is retried after a change of leader counts twice against its rate](retried-write-counts-twice.md) | `retried-write-counts-twice` |
| [Each retry left a copy of a write in the TypeScript outbox](retried-write-stays-in-outbox.md) | `retried-write-stays-in-outbox` |
| [A lost majority that returns can keep its era's roster](returning-majority-keeps-lost-roster.md) |  |
| [An owner that gets its catalog back can never ban in sellers' lots](returning-owner-cannot-ban.md) | `returning-owner-cannot-ban` |
| [A seat that returned to a node was counted again](returning-seat-doubles-quota.md) | `returning-seat-doubles-quota` |
| [A busy node cuts off a fast reader whose connection has carried a post or cookies](reused-connection-cuts-moving-reader.md) | `reused-connection-cuts-moving-reader` |
| [A plain revocation in a catalog said `saved` and banned nobody](revoke-in-catalog-bans-nobody.md) | `revoke-in-catalog-bans-nobody` |
| [A revoked reader missed entries from before its revocation](revoked-reader-misses.md) | `revoked-reader-misses` |
| [Two decrees of one era barred every later recovery](rival-decrees-bar-recovery.md) |  |
| [An intact roster tells every node of a move that another committee's restore has undone](roster-keeps-undone-move.md) |  |
| [Rotating an operator's key that was also a steward's barred every recovery](rotated-steward-bars-recovery.md) | `rotated-steward-bars-recovery` |
| [A change of stewards after the last backup barred the roster's recovery](rotation-bars-recovery.md) |  |
| [A rotation takes a catalog with no sign of one for a plain namespace](rotation-misses-unmarked-catalog.md) |  |
| [A rotation passes over lots whose listings were trimmed, in silence](rotation-skips-trimmed-lots.md) | `rotation-skips-trimmed-lots` |
| [One bad byte cost a recovery all that the last survivor held](rotten-byte-loses-whole-survivor.md) | `rotten-byte-loses-whole-survivor` |
| [A network that was rsynced back from snapshots made no leap](rsynced-snapshots-make-no-leap.md) | `lost-backup-replaces-saved-writes` |
| [A creator that ran through a recovery copied the lost era's rights](running-creator-misses-bans-after-recovery.md) | `running-creator-misses-bans-after-recovery` |
| [A Python reader gave each entry twice](same-namespace-read-twice.md) | `same-namespace-read-twice` |
| [A saved closing time was told refused a day later](saved-close-at-refused.md) | `saved-close-at-refused` |
| [TypeScript ignores `resume` for a namespace that the `savedAs` cursor lacks](saved-name-hides-resume.md) | `saved-name-hides-resume` |
| [Saved names behind a refused write were told `predecessor_lost`](saved-names-told-predecessor-lost.md) |  |
| [A key that could not read learnt nothing by repeating a proposal with a copied setting](saved-proposal-told-not-yet.md) | `saved-proposal-told-not-yet` |
| [A saved proposal was told `refused` when it was submitted again](saved-proposal-told-refused.md) | `saved-proposal-told-refused` |
| [A script of a bug hung until its time limit](script-pool-hangs.md) | `stranger-chokes-hot-namespace` |
| [The scrubber began again at every restart](scrubber-loses-its-place.md) |  |
| [An SDK's cursor for an app forgets that a read from `next` has begun](sdk-app-cursor-forgets-its-start.md) | `sdk-app-cursor-forgets-its-start` |
| [A second app's first read fails on a trimmed lot if its cursor file is shared](second-app-in-cursor-starts-trimmed.md) | `second-app-in-cursor-starts-trimmed` |
| [The slower of two archivers stops, and reports a loss that is none](second-archiver-reports-false-loss.md) | `second-archiver-reports-false-loss` |
| [Only one of two follows inherited its arrears](second-follow-misses-last-entries.md) | `second-follow-misses-last-entries` |
| [A second grant by the same key falls with its first](second-grant-falls-with-first.md) | `second-grant-falls-with-first` |
| [A second loop over a Python worker commits the batch that failed](second-loop-commits-failed-batch.md) | `second-loop-commits-failed-batch` |
| [A second plan dropped what an interrupted one was to repeat](second-plan-drops-repeats.md) |  |
| [A second plan forgets the members that `ns move` chose](second-plan-loses-the-pin.md) | `second-plan-loses-the-pin` |
| [A second plan takes a half-loaded seed for all that the nodes held](second-plan-takes-half-a-seed.md) | `second-plan-takes-half-a-seed` |
| [A second recovery revived a replaced recovery key](second-recovery-revives-recovery-key.md) | `second-recovery-revives-recovery-key` |
| [A second recovery tells an HTTP reader to undo entries that remain](second-recovery-undoes-event-stream.md) | `second-recovery-undoes-event-stream` |
| [After a second recovery, a reader was told to undo entries that were never lost](second-recovery-undoes-trimmed-entries.md) | `second-recovery-undoes-trimmed-entries` |
| [A second resumption revived a retention and dropped newer data](second-resume-revives-lapsed-retention.md) | `second-resume-revives-lapsed-retention` |
| [A stop during a replay made a survivor forget what was committed](second-stop-forgets-commits.md) | `second-stop-forgets-commits` |
| [A second ticket kept a creation from being forwarded](second-ticket-bars-creation.md) |  |
| [A seek to a whole cursor is ignored by a group's first run into PostgreSQL](seek-before-first-booking-is-ignored.md) | `seek-before-first-booking-is-ignored` |
| [`--seek NAMESPACE:NUMBER` does not work in a namespace that was ever recovered](seek-fails-after-any-recovery.md) | `seek-fails-after-any-recovery` |
| [A seek gave a worker part of an atomic batch](seek-gives-part-of-a-batch.md) | `seek-gives-part-of-a-batch` |
| [A seek made a mistyped group, and moved nothing](seek-makes-mistyped-group.md) |  |
| [A `--seek` past the log's end makes workers exit as if a proof had failed](seek-past-the-end-ends-workers.md) | `seek-past-the-end-ends-workers` |
| [A seller could not list a lot in a catalog that another app lists](seller-cannot-list-in-nested-catalog.md) |  |
| [A lot that takes an app's guests keeps them when a seller makes it a catalog](sellers-catalog-takes-app-invitation.md) |  |
| [The first rule for sinks' failures made dead letters of good orders](set-up-makes-dead-letters.md) | `broken-trigger-makes-dead-letters`, `locked-table-makes-dead-letter`, `one-bad-backend-makes-dead-letters`, `slow-sink-makes-proxy-dead-letter`, `statement-timeout-ends-follower`, `second-fault-makes-dead-letters`, `widened-partitions-make-dead-letters`, `missing-partition-makes-dead-letters`, `one-backend-of-four-makes-dead-letters`, `empty-probe-stops-all-lots` |
| [TypeScript's `reader.save()` fails when processes share a folder](shared-folder-fails-a-save.md) | `shared-folder-fails-a-save` |
| [A lot that two apps list stops the second app's PostgreSQL sink](shared-lot-stops-postgres-sink.md) | `shared-lot-stops-postgres-sink` |
| [HTTP readers of short entries took far more than they were charged](short-batched-entries-pass-budget.md) | `short-batched-entries-pass-budget` |
| [A cursor that was saved from a shorter list erased the other namespaces' places](short-cursor-erases-places.md) |  |
| [A former member read a recovered roster for ever](shorter-roster-is-read-for-ever.md) |  |
| [A pinned committee that shrank dropped a chosen member that was well](shrink-drops-healthy-chosen-member.md) | `shrink-drops-healthy-chosen-member` |
| [A committee shrank onto its dead members](shrink-onto-dead.md) | `shrink-onto-dead` |
| [An app over its quota could not trim a few large entries](shrunk-ticket-bars-large-trim.md) | `shrunk-ticket-bars-large-trim` |
| [After a shut resumption no recovery key could take over](shut-resume-bars-new-recovery-key.md) | `shut-resume-bars-new-recovery-key` |
| [A shut resumption made a private namespace public](shut-resume-makes-private-log-public.md) | `shut-resume-makes-private-log-public` |
| [`pipe` waits without limit for a silent PostgreSQL, and keeps its shares](silent-database-hangs-pipe.md) | `silent-database-hangs-pipe` |
| [A connection that answered nothing was never given up](silent-links-never-end.md) | `silent-links-never-end` |
| [A client of a dark site knew no other node](silent-nodes-double-dials.md) | `silent-nodes-double-dials` |
| [A simulated power cut tore a file that had been replaced and flushed](simulated-cut-tears-new-file.md) |  |
| [Committees kept a majority at one site](site-keeps-majority.md) | `site-keeps-majority` |
| [Readers still held up writes, where a sounding missed their bytes](site-link-holds-up-writes.md) | `site-link-holds-up-writes`, `thin-site-link-stops-writer`, `readers-hold-up-writes` |
| [One site holds majorities if its operators type its name in different letter cases](site-spellings-share-a-majority.md) | `site-spellings-share-a-majority` |
| [A bid was signed afresh after a sleep](sleep-revives-old-bid.md) | `sleep-revives-old-bid`, `clock-step-expires-write` |
| [A clock that was being slewed took log time ahead](slewed-clock-closes-lot-early.md) | `slewed-clock-closes-lot-early` |
| [One lost packet in a thousand capped a committee at 2 MB/s](slight-loss-caps-committee.md) | `slight-loss-caps-committee`, `heavy-loss-caps-committee` |
| [One slow clock made `--close-at 60s` close a lot at once](slow-clock-closes-lot-early.md) | `slow-clock-closes-lot-early` |
| [One slow clock of three closed a lot in the middle of its last bid's extension](slow-clock-cuts-extension-short.md) | `slow-clock-cuts-extension-short` |
| [One slow clock made a retention drop bids that were seconds old](slow-clock-drops-fresh-bids.md) | `slow-clock-drops-fresh-bids`, `small-doubt-stops-retention` |
| [With a slow local clock, a repeat of `--close-at 1h` was refused](slow-clock-refuses-repeat.md) | `slow-clock-refuses-repeat` |
| [A TypeScript read timed out because its consumer blocked](slow-consumer-times-out.md) | `slow-consumer-times-out` |
| [Disks that were all slow made gateways move and leaders hand over](slow-disks-upset-a-committee.md) |  |
| [With flushes of 3 s or more on every member, the lead does not rest](slow-flushes-pass-the-lead.md) | `slow-flushes-pass-the-lead` |
| [A committee whose flushes all took over 2 s answered nothing](slow-flushes-save-nothing.md) | `slow-flushes-save-nothing` |
| [A slow disk in the majority starved gateways of credit](slow-member-starves-credit.md) | `slow-member-starves-credit` |
| [One slow clock let a bid land after the close](slow-minority-late-bid.md) | `slow-minority-late-bid`, `rewind-turns-clock-back` |
| [Approvers lose what they need to judge a move](slow-reviews-never-shrink.md) | `slow-reviews-never-shrink`, `repair-waits-twice-dead-after`, `refused-move-stops-consented-move` |
| [A paused sweep brought a former recovery key back](slow-sweep-restores-former-recovery-key.md) | `slow-sweep-restores-former-recovery-key` |
| [A paused withdrawal undid a later grant](slow-sweep-undoes-later-grant.md) | `slow-sweep-undoes-later-grant` |
| [`pipe` never books a backlog in a slow table](slow-table-never-books-backlog.md) | `slow-table-never-books-backlog` |
| [Clients that read nothing held far more memory than was counted](small-reads-pin-batches.md) | `small-reads-pin-batches`, `live-pages-pin-batches`, `http-unread-answers` |
| [Four small slips of the command line and TypeScript](small-slips-of-the-clients.md) |  |
| [A lot that has left its app fails its group for ever](sold-lot-fails-group-for-ever.md) | `sold-lot-fails-group-for-ever` |
| [A network was not restored whole if a seat moved between two nodes' backups](staggered-backups-never-restore.md) | `staggered-backups-never-restore` |
| [A learner that followed a former leader barred every plan](stale-learner-bars-plan.md) |  |
| [A child stalled because its parent had no quorum](stale-parent-blocks-child.md) | `stale-parent-blocks-child` |
| [A stale proposal landed by half if its submitter could not read](stale-proposal-lands-by-half.md) | `stale-proposal-lands-by-half` |
| [A late reply made TypeScript wait 23 s for a frozen node](stale-reply-keeps-frozen-node.md) |  |
| [A parent's stale tail kept a member from copying a child](stale-tail-holds-childs-namespace.md) |  |
| [A stall passed for distance, and readers then held up writes](stall-passes-for-distance.md) | `readers-hold-up-writes` |
| [Callers that stop reading hold up the proxy's other reads](stalled-callers-hold-up-proxy.md) | `stalled-callers-hold-up-proxy` |
| [One stream that was not read halted all large HTTP reads](stalled-stream-stops-http-reads.md) | `stalled-stream-stops-http-reads` |
| [One leader stepped down and was elected again without end](stalling-link-passes-terms.md) |  |
| [A following standby exits if it takes over while its namespace is down](standby-quits-while-lot-is-down.md) | `standby-quits-while-lot-is-down` |
| [One quiet lot makes a job with `--from N` drop every lot whose listing was trimmed](start-ahead-hides-unlisted-lots.md) | `start-ahead-hides-unlisted-lots` |
| [In a large network, a replaced committee restarts and saves for many reviews beside an informed node](start-gives-up-before-informed-node.md) | `start-gives-up-before-informed-node` |
| [A node that starts signs before its `join` nodes have answered](start-signs-before-join-answers.md) | `start-signs-before-join-answers` |
| [A time beat a saved cursor, and entries were skipped](start-time-makes-cursor-skip.md) | `start-time-makes-cursor-skip` |
| [TypeScript noted a start at the floor, which then moved](starting-reader-misses-catalogs-trim.md) | `starting-reader-misses-catalogs-trim`, `joining-worker-misses-groups-trim`, `app-ban-misses-racing-trim` |
| [A statement's time-out had the same large batch repeated for ever](statement-timeout-never-books-backlog.md) | `statement-timeout-never-books-backlog` |
| [`status` advises a vouch that nodes which have just arrived refuse](status-asks-arrivals-to-vouch.md) | `status-asks-arrivals-to-vouch` |
| [`status` says that no committee lacks a member while all data is on one disk](status-calls-lone-member-whole.md) | `status-calls-lone-member-whole` |
| [`status` denied the quorum of members that had moved](status-denies-recovered-quorum.md) | `status-denies-recovered-quorum` |
| [`status` gave the wrong advice about copies](status-misadvises-on-copies.md) |  |
| [After a recovery with `--seat`, `status` says that no committee has a quorum](status-misses-seated-node.md) | `status-misses-seated-node` |
| [`status` missed a dead committee, and `drain --wait` took another node's word](status-misses-unmoved-committee.md) | `status-loses-committee-that-died-moving` |
| [HTTP readers that never stalled were disconnected](steady-http-readers-dropped.md) | `steady-http-readers-dropped` |
| [A distant member does not catch up while a namespace that has been busy is trimmed steadily](steady-trims-stall-catch-up.md) | `steady-trims-stall-catch-up` |
| [A steward signed a plan that left out one which it had applied](steward-signs-plan-that-ignores-earlier-one.md) |  |
| [A worker that gets SIGTERM can leave without committing its finished batch](stop-forgets-finished-batch.md) | `stop-forgets-finished-batch` |
| [An idle following worker cannot be stopped while no node answers](stop-hangs-while-group-is-down.md) | `stop-hangs-while-group-is-down` |
| [A stopped node's backup takes a damaged last flush for a torn one](stopped-backup-ignores-note.md) |  |
| [Backups and archives took applied entries for all the committed ones](stopped-backup-lacks-known-writes.md) | `stopped-backup-lacks-known-writes`, `returning-node-drops-committed-writes` |
| [A leader that stops with writes in flight later gives a key another amount](stopped-leader-renews-rate.md) | `stopped-leader-renews-rate` |
| [A stopped `pipe` leaves its command half a line](stopped-pipe-tears-a-line.md) | `stopped-pipe-tears-a-line` |
| [A stopped proxy left a batch half saved, and reported none of it](stopped-proxy-abandons-batch.md) | `stopped-proxy-abandons-batch` |
| [A number that was stored before a recovery trims the new era's writes](stored-number-trims-new-era.md) | `stored-number-trims-new-era` |
| [A caller with no key could make `ok-to-stop` refuse](stranger-bars-ok-to-stop.md) | `stranger-bars-ok-to-stop` |
| [A stranger's refused revocations choked a hot namespace](stranger-chokes-hot-namespace.md) | `stranger-chokes-hot-namespace` |
| [Anybody could sign as "the owners" and be told what their IDs held](stranger-gets-owners-receipt.md) | `stranger-gets-owners-receipt`, `stranger-confirms-owners-data` |
| [A node that another did not know got no answer](strangers-get-no-answer.md) |  |
| [A stranger's wave held honest bids until their lots had closed](strangers-wave-costs-last-second-bids.md) | `strangers-wave-costs-last-second-bids` |
| [TypeScript's `submit` said `not_yet` of a name that was saved](submit-denies-saved-name.md) | `submit-denies-saved-name` |
| [A TypeScript writer's second write, submitted again, passed a first that was a conflict](submitted-write-passes-conflict.md) | `submitted-write-passes-conflict` |
| [After a recovery, a close was told again only at a later start](surviving-close-is-told-a-run-late.md) | `surviving-close-is-told-a-run-late` |
| [A sync banned keys that a fall had spared](sync-bans-spared-keys.md) | `sync-bans-all-that-a-former-heir-granted`, `withdrawal-turns-into-ban`, `lost-grant-becomes-ban`, `spared-key-keeps-thiefs-role`, `fall-while-shut-spares-thiefs-admin`, `joint-fall-while-shut-spares-thiefs-admin` |
| [`app sync` succeeds while a banned key bids, or a replaced recovery key can take a lot](sync-hides-what-it-cannot-give.md) | `sync-hides-what-it-cannot-give`, `sync-leaves-trimmed-lots-recovery-key` |
| [PostgreSQL keeps the bids of a lot that a recovery lost whole, and nobody is told](table-keeps-lost-lot-unreported.md) | `table-keeps-lost-lot-unreported` |
| [A survivor's last writes were left out behind a change of owners](tail-ends-at-change-of-owners.md) |  |
| [A survivor's tail ended at 4 MiB, and the roster had none](tail-is-cut-short.md) | `revocations-outgrow-survivors-tail` |
| [Readers of a busy namespace held up those of a quiet one](tail-reads-starve-old-reads.md) | `tail-reads-starve-old-reads` |
| [A large posted write gave up after 5 s while memory was short](taken-post-gives-way.md) |  |
| [A catalog's former owner oversees sellers' lots unless it hands them on](takeover-leaves-overseers.md) |  |
| [Heirs' proposals and running clients could not thaw a namespace](takeover-never-learns-the-era.md) | `takeover-never-learns-the-era` |
| [A takeover brought back settings that the owners had undone](takeover-revives-undone-settings.md) | `takeover-revives-undone-settings` |
| [Two tests could get one port](tests-share-a-port.md) |  |
| [One committee behind a thin link held up the proxy's reads of all others](thin-committee-holds-up-proxy.md) | `thin-committee-holds-up-proxy` |
| [On a thin link, a worker lost its lease behind its own pages](thin-link-costs-worker-its-lease.md) | `thin-link-costs-worker-its-lease` |
| [A member on a thin link never finished copying trimmed IDs](thin-link-restarts-trimmed-copies.md) | `thin-link-restarts-trimmed-copies` |
| [On links of 4 Mbit/s that two members share, readers stop a writer again](thin-site-link-stops-writer-again.md) | `thin-site-link-stops-writer` |
| [`--per-key 10k/day` limited bytes, and not writes](thousand-writes-become-bytes.md) | `thousand-writes-become-bytes` |
| [A quiet node aborted when it could not start a thread](thread-shortage-aborts.md) | `thread-shortage-aborts` |
| [Three more traps depend on their seed](three-more-brittle-traps.md) |  |
| [A ticket's limits were passed several times over](ticket-limit-overshoots.md) | `ticket-limit-overshoots` |
| [A read from a time before an ageing floor gave one entry, and failed](time-read-fails-on-ageing-log.md) | `time-read-fails-on-ageing-log` |
| [Under `timeout`, `write --lines` saved lines that it never reported](timeout-counts-as-two-signals.md) | `timeout-counts-as-two-signals` |
| [A pipe's command outlives `timeout -k`, and applies its batch after later ones](timeout-spares-hung-command.md) | `timeout-spares-hung-command` |
| [A TLS URL with a space or capitals let a client move to clear text](tls-url-spelling-falls-back.md) | `tls-url-spelling-falls-back` |
| [A tombstone kept a member out of a child that was born again](tombstone-bars-a-reborn-child.md) |  |
| [Traps failed after changes that had nothing to do with them](traps-change-with-unrelated-draws.md) |  |
| [A trickle widened a TypeScript writer's window](trickle-widens-window.md) | `trickle-widens-window` |
| [A bad byte before a trim costs a recovery all of a survivor's copy](trim-behind-gap-costs-whole-copy.md) | `trim-behind-gap-costs-whole-copy` |
| [A trim of 50 MB freed nothing on a full disk](trim-frees-nothing-on-full-disk.md) | `trim-frees-nothing-on-full-disk` |
| [A reader that held lost entries was told only "trimmed"](trim-hides-lost-entries.md) | `trim-hides-lost-entries` |
| [A trim between a client's two reads made it call an open lot closed](trim-makes-open-lot-read-closed.md) | `trim-makes-open-lot-read-closed` |
| [`export --backup` calls a sound backup false if a trim came just before it](trim-makes-sound-backup-false.md) | `trim-makes-sound-backup-false` |
| [A trim of the catalog hides namespaces from readers and groups](trimmed-catalog-drops-namespaces.md) | `trimmed-catalog-drops-namespaces` |
| [After a trim of the catalog, `app revoke` never worked again](trimmed-catalog-stops-revoke.md) | `trimmed-catalog-stops-revoke` |
| [After a trim of its catalog, a reader takes another app's entries](trimmed-catalog-takes-other-apps-places.md) | `trimmed-catalog-takes-other-apps-places` |
| [A log that is trimmed still uses up its ticket](trimmed-lines-use-up-ticket.md) | `trimmed-lines-use-up-ticket` |
| [A lone worker drops every batch that PostgreSQL turns down](turned-down-batches-count-as-done.md) | `turned-down-batches-count-as-done` |
| [One of two archivers calls a part damaged](two-archivers-one-name.md) |  |
| [Two decrees could share an era](two-decrees-share-an-era.md) |  |
| [Two groups quoted each other's dead letters without end](two-groups-trade-letters-for-ever.md) | `two-groups-trade-letters-for-ever` |
| [An operator seizes a committee in two moves, while fair repairs are refused](two-moves-take-every-seat.md) | `two-moves-take-every-seat`, `operator-takes-half-the-seats`, `two-spares-bar-repair`, `majority-operator-cannot-refill-seat`, `five-members-stay-three` |
| [Two readers that saved under one name erased each other's places](two-readers-undo-saves.md) | `two-readers-undo-saves`, `killed-saver-stalls-restart` |
| [A repair filled two small disks in turn for ever, though a node with room was at hand](two-small-disks-starve-repair.md) | `two-small-disks-starve-repair` |
| [Two operators who asked `ok-to-stop` at once were both told yes](two-told-ok-to-stop.md) |  |
| [Another process's write under the same name lets an ordered write pass an earlier one](two-writers-cross-names.md) | `two-writers-cross-names` |
| [TypeScript's `app.grant` passed over a key that an inviter had granted](typescript-app-grant-skips-invited-key.md) | `typescript-app-grant-skips-invited-key`, `typescript-app-grant-skips-fallen` |
| [TypeScript said that a lot was open, while its committee refused bids as closed](typescript-closing-calls-closed-lot-open.md) | `typescript-closing-calls-closed-lot-open` |
| [TypeScript left a node that was delivering pages](typescript-leaves-busy-node.md) | `typescript-leaves-busy-node` |
| [After four recoveries, TypeScript refuses its own cursor](typescript-refuses-own-long-cursor.md) | `typescript-refuses-own-long-cursor` |
| [A TypeScript client stayed with a gateway that ignored a ping and went on declining](typescript-stays-with-declining-gateway.md) |  |
| [A new TypeScript worker gets a batch with no entries](typescript-worker-gets-empty-batch.md) | `typescript-worker-gets-empty-batch` |
| [A node that knew an undone move made `ok-to-stop` say yes for a needed member](undone-move-fools-ok-to-stop.md) | `undone-move-fools-ok-to-stop` |
| [Copies that held an undone move passed over the member that had kept its disk](undone-move-outvotes-survivor.md) |  |
| [A newcomer that knew an undone move handed namespaces to a lost child](undone-move-seats-a-newcomer.md) |  |
| [Undoing `--new-disk` lets a folder that has lost flushes take a vouch](undone-new-disk-hides-lost-flushes.md) | `undone-new-disk-hides-lost-flushes` |
| [Undoing `--new-disk` leaves a node that takes its own data for a copy](undone-new-disk-is-a-copy.md) | `undone-new-disk-is-a-copy` |
| [A recovery left out all that a member had copied before it reached a trim](unfinished-copy-loses-its-entries.md) |  |
| [A repeated `ns create` put back a limit that had been lifted](unfinished-create-restores-lifted-retention.md) | `unfinished-create-restores-lifted-retention`, `old-create-restores-lifted-retention` |
| [A committee with a member that the roster does not list replaces nobody](unlisted-member-bars-repair.md) |  |
| [A node that did not list itself made every plan out of date](unlisted-node-bars-every-plan.md) |  |
| [A run without its volume could make a log's first trim](unmounted-run-makes-first-trim.md) | `unmounted-run-makes-first-trim` |
| [A run that started without its volume trimmed the log](unmounted-run-trims-log-out-of-archive.md) | `unmounted-run-trims-log-out-of-archive` |
| [A disk that failed a read was not called damaged](unreadable-block-forgotten.md) | `unreadable-block-forgotten`, `damaged-old-index-bars-new-disk`, `passing-error-costs-disk` |
| [Unsigned messages of 8 MB took hundreds of MiB once they were decoded](unsigned-message-swells-in-memory.md) | `unsigned-message-swells-in-memory` |
| [One operator's record made every recovery of the roster fail](unusable-node-key-bars-recovery.md) | `unusable-node-key-bars-recovery` |
| [A gateway's word that an ID was unused could cut a writer's order](unused-on-a-nodes-word.md) |  |
| [`usage` exited 4 for ever once any node had been retired](unused-retired-node-fails-usage.md) | `unused-retired-node-fails-usage` |
| [After an upgrade, the cleaner's copies make nodes with room refuse writes](upgrade-eats-the-reserve.md) | `upgrade-eats-the-reserve` |
| [A deleted payload stays on disk if a failover under 0.4.0 left a second copy](upgrade-keeps-deleted-payload.md) | `upgrade-keeps-deleted-payload` |
| [A fix lifted the bans that inviters had made](upgrade-lifts-inviters-ban.md) | `upgrade-lifts-inviters-ban` |
| [The upgrade revived a ticket that a fast clock had withdrawn](upgrade-revives-withdrawn-ticket.md) | `upgrade-revives-withdrawn-ticket` |
| [A consumer of 0.5.0 passes over a trim in a lot that was added since its last run](upgrade-skips-trimmed-new-lot.md) | `upgrade-skips-trimmed-new-lot` |
| [After the upgrade, a group of 0.5.0 fails on a lot that had aged out before it began](upgrade-stops-group-at-dormant-lot.md) | `upgrade-stops-group-at-dormant-lot` |
| [What 0.5.0 counted for trimmed entries stays counted](upgraded-ticket-still-counts-trimmed.md) | `upgraded-ticket-still-counts-trimmed` |
| [Nothing tried the fast verifier on the processor that ran it](verifier-is-not-tried.md) |  |
| [A voter that had no witness kept its leader's loss for ever](voter-copies-a-loss.md) |  |
| [A node took a vouch for data that it knew to be a copy](vouch-for-a-copy.md) |  |
| [A true vouch turned the restart gate off for good](vouch-outlives-rejoin.md) | `vouch-outlives-rejoin` |
| [A cursor that waited for a time aged out](waiting-cursor-ages-out.md) | `waiting-cursor-ages-out` |
| [A cursor that waits for a time misled other readers](waiting-cursor-misleads-other-readers.md) | `waiting-cursor-misleads-other-readers` |
| [Posts that wait for a dead committee shut out other namespaces' large posts and revocations](waiting-posts-shut-out-other-lots.md) | `waiting-posts-shut-out-other-lots` |
| [A watch went on from a bare number after a recovery, and called an open lot closed](watch-skips-new-era.md) | `watch-skips-new-era` |
| [A webhook got part of an atomic batch](webhook-gets-part-of-a-batch.md) | `webhook-gets-part-of-a-batch` |
| [`pipe` gives up on a webhook when much of its `--timeout` is left](webhook-is-given-up-early.md) | `webhook-is-given-up-early` |
| [A following worker keeps posting a batch that `--seek` has passed](webhook-worker-ignores-seek.md) | `webhook-worker-ignores-seek` |
| [One wide doubt about the time stopped retention for as long as a small one lasted](wide-doubt-stops-retention.md) |  |
| [A ban that widens an earlier fall spares the thief in later lots](wider-fall-spares-later-lots.md) | `wider-fall-spares-later-lots` |
| [A withdrawal that is dated ahead bars every later ticket](withdrawal-bars-later-tickets.md) | `withdrawal-bars-later-tickets`, `upgraded-withdrawal-bars-later-tickets` |
| [Many withdrawals put every node's roster far behind](withdrawals-slow-every-nodes-roster.md) | `withdrawals-slow-every-nodes-roster` |
| [A recovered namespace's floor fell as it opened](withheld-floor-falls.md) |  |
| [A payload that had been withheld outlasted its deletion](withheld-payload-outlasts-deletion.md) | `withheld-payload-outlasts-deletion` |
| [A member rejected an honest batch after a catch-up](witness-makes-honest-batch-bad.md) | `witness-makes-honest-batch-bad`, `witness-stops-lagging-member` |
| [A worker stayed with a standby after its primary had restarted](worker-sticks-to-standby.md) | `worker-sticks-to-standby` |
| [A following worker exits if it starts while its group's committee is down](workers-quit-while-group-is-down.md) | `workers-quit-while-group-is-down` |
| [A worker that could not read its dead letters repeated them for ever](write-only-worker-repeats-letters-for-ever.md) | `write-only-worker-repeats-letters-for-ever` |
| [JavaScript's ordered writer dropped `expectSeq`](writer-ignores-expected-number.md) | `writer-ignores-expected-number`, `app-call-ignores-option` |
| [Writes at the limits got the wrong reasons](writes-at-the-limits-get-wrong-reasons.md) |  |
| [A gateway's reads stopped for as long as its writes went on](writes-keep-reads-waiting.md) | `writes-keep-reads-waiting`, `cut-follower-keeps-reads-waiting` |
| [A node that started with a wrong clock raised no alert of its own](wrong-clock-pages-others.md) | `wrong-clock-pages-others` |
| [An old secret key or a mistyped key can pass for a public one](wrong-key-passes.md) |  |

## Not a bug

| Bug | Scripts |
|---|---|
| [On full links, a closing time seemed to cost a namespace its share](closing-time-on-full-links.md) |  |
