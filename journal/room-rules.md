# Limits on writers, the soft close, and rights for an app

## The problem
A model tried 0.4.0 as an auction company would. One invited bidder filled the app's ticket in 3 s and stopped all 20 lots. A soft close made by hand missed 146 of 235 late bids. A banned key bid again in the next new lot.
Any cure had to leave a writer checkable from its namespace's log alone.

## Limits are admission
The accept function cannot hold them. It must judge a write alike once its payload is stripped, and a rate depends on entries that a trim drops. So the leader counts, in memory.

- An account holds what a key has used, and not when it may next write. With the second form, which `flow::Budget` has, a raised limit would leave the key waiting out its old debt.
- The accounts lie in 256 tables, so that no sweep or growth touches more than 3,584 of them.
- A gateway slows a key that leaders turn away, and one saved write used to lift that. A key over its rate has writes saved all the time, so it is paced at twice its rate until nine in a row are saved.

### Which namespaces give guests default limits
The wish was new namespaces only. Nothing can mark one cheaply:

| Mark | Why not |
|---|---|
| A setting in the first policy | The ID would change |
| An entry 2, or a new kind of creation | Clients of 0.4.0 could read no new namespace, and the first write would move to 3 |
| A fixed nonce in the creation's ID | It hides a field in an old one |
| A date in the code | Networks upgrade at different times |
| Any setting of 0.5.0 turns them on | Built first. A plain `ns create` and `invite` had no protection |
| Each committee logs when it first ran 0.5.0 | It must pass through births, catch-up and decrees, and the policy alone would not show the limits |
| **Every namespace** | Chosen. It costs an upgrade step for apps whose guests write in bulk |

## The soft close needs one time that is no policy entry

| Where the last data entry's time lives | |
|---|---|
| A stand-in policy entry for each batch that extends | It would be certified and copied for free. But a policy is kept for ever, and a busy lot would add hundreds of entries a second |
| In the head | Every client and stored head would change |
| **In the store's row for the namespace, and in the remains of a trim** | Chosen. It takes no bytes while the last entry is data |

A member that copies trimmed remains may get the time of a later entry than they cover. That is harmless: the namespace was truly open until that entry, so no verdict before it can differ.
Data from before the first extension does not count, because rows of 0.4.0 lack the time, and members would disagree.
A reader of policy entries alone has only bounds. The random histories found one wrong answer there: `may-write` judged a writer by the lower bound, and called it no writer.

The storms set soft closes and limits. `check` repeats the close and the payload limit naively, and `sim/rooms.rs` holds each `Closed` to the true time and each key to one amount for each term.

## An app's rights are copied by clients
Roles are `AppGrant` policy entries in the catalog. As data entries they would be lost to a trim, any lister could forge them, and each creation would read every listing. As plain grants they would let a lot's writer list namespaces.

A namespace names its app only once the app has an inviter or an admin. Naming it at every creation is simpler, but adds an entry to each namespace of an app that has no use for it, and shuts out readers of 0.4.0.
The bans are ordinary revocations just before the entry that names the app. One entry that did both would be a second kind of revocation for leaders, feeds and gateways to know.
