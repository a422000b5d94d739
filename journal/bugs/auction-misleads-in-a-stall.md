# The example auction's page said untrue things about bids and stalls

Scripts: none
State: fixed

A model found these while it tried the example in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A bid over the rate "may still count" for ever | Only an unknown outcome was followed up | The same bytes are sent until they are saved or refused |
| One browser could bid under two names | From reading, a bid that might still count did not hold the name | No bid ends in that state now |
| A closed tab's bid stayed at "Sending…" | Only a reload took bids over | Each tab holds a Web Lock, and another takes over its bids when that is freed |
| "Paused… Bids wait" was false | Bids lapse after 30 s, and the lot closes on time | The page says that |
| A page reloaded in a stall was blank under a green "Connected" | It counted as healthy until a probe failed | It is green only once a probe has passed, and says what it waits for |
| "You lead" was stale | Nothing compared the price with the bids | In a stall, offline or while the auctioneer lags, the page says "You led. That may have changed." |
| A bidder was "outbid" by a lower bid | Any saved bid that did not lead counted as outbid | The amounts are compared |
| Raw errors reached the page | | They go to the browser's console, and the page says what to do |

The tests are in `examples/auction/test/browser.test.ts`. Each has 90 s again: that limit had been raised to 600 s, because Node applies its flag to a whole file.
