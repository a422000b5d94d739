# One failed sign-up ended the example auction

Scripts: none
State: fixed

A model that tested the clients saw the example exit on `fetch failed` after a pause of 8 s.

A simulated bidder signs up at the web server before its first bid. Nothing caught a failure of that request, and the crowd runs in the auctioneer's process. A bidder now says so, and tries again at its next turn.

The test is "a bidder whose sign-up fails tries again" in `examples/auction/test/house.test.ts`. It fails the request itself, and does not pause the program.
