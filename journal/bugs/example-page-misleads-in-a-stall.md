# The example's page said untrue things in a stall

Scripts: none
State: fixed

A model that tested 0.6.0 saw these in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| After a reload with all nodes down, a bid was "Sending…" for ever | The page connected once | It keeps trying, and says meanwhile that the bid's fate is not known |
| A bid that had lapsed long before the close was "Too late" | A closed lot refuses as closed before it looks at the deadline | Past the deadline, the page says only what holds either way |
| A withdrawn bidder was told to try again, after 30 s | The bid was sent until it lapsed | The answer `withdrawn` ends it, and is told. No bidder of a closed lot is told to try again |
| Nothing said how to start a killed node | | The example prints the command |

The tests are in `examples/auction/test/browser.test.ts`.
