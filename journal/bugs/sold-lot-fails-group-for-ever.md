# A lot that has left its app fails its group for ever

Scripts: `sold-lot-fails-group-for-ever`
State: open

A model that tested the clients found it, and no release had it. A program of 0.5.0 should run on, or have a step in the changelog.

The house hands a finished lot to its buyer, and trims its listing. Every later run of the group exits 5, since it may not read that lot, and so does a seek. The other lots are still dealt with. Under 0.5.0 the trim removed the lot.

A group now [reads every namespace in which it has a place](trimmed-catalog-drops-namespaces.md), and no command drops a place.
