# After a recovery, the example's auctioneer sold to a lost bid, or failed at its start

Scripts: `auctioneer-sells-to-lost-bid`, `resumed-prices-stop-auctioneer`
State: fixed

A model that tested the close found both. A price kept its place among the bids as a bare number. And the auctioneer parsed the prices' last entry as a price, even if that was the `Resume`.

A price now holds a cursor. If that has diverged, the auctioneer folds the bids afresh, and a price of a later era replaces one of an earlier. It looks back past changes of policy for the last price. The test is in `examples/auction/test/recovery.test.ts`.
