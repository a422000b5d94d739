# A namespace that was recovered from an archive had no limit

Scripts: `archive-lacks-tickets`
State: fixed

A model found it by reading. A node's archive is a backup, and may be the only copy of a namespace. But `Archive::new` gave it no tickets. After a recovery from it, an app whose ticket allowed 200 KB saved 1 MB.

An archive now holds the node's tickets, as any backup does. The script fails without that.

The cost is a record for each ticket in each archive. Archives that were written earlier still have none, so an operator must issue those again.
