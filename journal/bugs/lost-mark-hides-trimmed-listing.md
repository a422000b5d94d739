# A catalog's place from a lost era hides a trimmed listing

Scripts: `lost-mark-hides-trimmed-listing`
State: fixed

A model that tested the core found it. A catalog whose unread entries were trimmed fails, so that a reader learns that it may have missed namespaces.

`pipe --app --cursor` read 6 listings that a recovery then lost. The new era listed another lot, which saved 5 bids, and the catalog was trimmed. The next run reported the 6 lost lots, but neither gave those bids nor reported the catalog. It showed in 3 of 3 runs. When the recovery lost no listing, the run reported the trim.

It has the cause, the fix and the test of [a find in which grants were lost](recovered-catalog-hides-later-trim.md).
