# A catalog's place from a lost era hides a trimmed listing

Scripts: `lost-mark-hides-trimmed-listing`
State: open

A model that tested the core found it. A catalog whose unread entries were trimmed fails, so that a reader learns that it may have missed namespaces.

`pipe --app --cursor` read 6 listings that a recovery then lost. The new era listed another lot, which saved 5 bids, and the catalog was trimmed. The next run reported the 6 lost lots, but neither gave those bids nor reported the catalog. It showed in 3 of 3 runs. When the recovery lost no listing, the run reported the trim.

The catalog's mark is a bare number with no era. `Catalog::next_mark` compares the lost era's number with the new era's floor, and takes the trimmed listing for one that was read (`crates/client/src/app_reader/catalog.rs`). `sdk/typescript/src/app-catalog.ts` has the same comparison, but was not run. The fix for `app-cursor-skips-trim-after-recovery` covers a trim of the lot, and not one of the catalog.
