# The example's running auctioneer died of `frozen`

Scripts: none
State: fixed

A model found it by reading. After a recovery the prices are frozen until their owner resumes them, and the auctioneer took that answer for a failure.

It now reads the last price again and goes on trying, as it does when it is overtaken. Repeating the same write would not do, since the recovery may have lost earlier prices. The test is "a running auctioneer waits for frozen prices to be resumed".
