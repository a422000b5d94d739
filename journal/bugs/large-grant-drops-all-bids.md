# One large grant made `--max-size` drop every bid

Scripts: `large-grant-drops-all-bids`
State: fixed

A model that tested apps found it. A lot that kept 100 KB held 100 small bids, and lost them all after one grant of 4,000 keys.

The retention counted the bytes of every entry. A change stays in the policy for ever, so only the bids went in its place. An inviter could erase others' bids that way.

A floor now counts only data. The store works that out from the policy entries above its floor, and only once the whole log is over the limit. A count in each namespace's row would have needed a migration. The check of another member's floor still counts all bytes, since floors that earlier releases agreed must pass it.

It costs a read of those policy entries in each round that finds a namespace over its limit. `retention_keeps_what_is_young_or_fits` shows it.
