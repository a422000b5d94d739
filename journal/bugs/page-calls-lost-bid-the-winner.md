# After a recovery, the example's page says that a lost bid has won

Scripts: `page-calls-lost-bid-the-winner`
State: fixed

A model that tested the example auction found it. Its README promises that every reader gets the same winner, and docs/clients.md says to keep cursors, not numbers.

Ann's bid of $500 is saved as number 6. A recovery loses it, and Bob's $600 takes that number and wins. Ann's list of bids says "Saved as number 6, won" of her $500, even after a reload.

`examples/auction/page/history.ts` kept a bare number for each bid, for good. `fate` in `view.ts` compared only that with the leading bid's. From reading, the same amount that is [bid again](bidder-stays-out-after-recovery.md) keeps its old number too, so a bid that does win is shown as beaten by an equal one.

The page now tells the leading bid by its key and write ID. When a price comes from a later era, it asks again about each saved bid, and says of one that is gone that a recovery has lost it.
