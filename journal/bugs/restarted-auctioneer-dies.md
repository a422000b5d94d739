# The example's auctioneer could die just after a restart

Scripts: none
State: fixed

A model that read the example noted it, and a test showed it. A price that was on its way when the auctioneer stopped could land after the next run had read the last price. That run's first price then had the same ID, was refused as a `conflict`, and ended the auction.

An auctioneer that is overtaken now reads the last price again, and publishes only one that covers more bids. So two that overlap both go on, and neither can publish an older price after a newer.

The test is "a restarted auctioneer goes on though its predecessor's last price lands late" in `examples/auction/test/house.test.ts`.
