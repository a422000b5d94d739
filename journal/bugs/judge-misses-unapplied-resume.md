# The judge of restores missed what a stopped replica had yet to apply

Scripts: none
State: fixed

The simulator reported a number that was given twice, in restore 450013346. The fault was the judge's.

Two nodes came back from copies whose journals held a `Resume` and later entries, and a decree stopped them before they had applied those. The plan rightly took that history. The judge read only the indexes, so it demanded the older history of a third node.

It now adds the committed entries that a running node has yet to apply. That is stricter too, since a recovery must now keep them.
