# The example placed a bid that it had said would lapse

Scripts: none
State: fixed

A model that used the example in a browser found it. With the committee down, a bid waited, and the page said that it lapses after 30 seconds. After a reload 75 s later it was signed anew, and led.

The tab that took a bid over from a closed one gave it a fresh lifetime. The same takeover needed a new invitation, so a failed sign-up said "Not sent" of a bid that the first tab had sent.

The history now stores each bid's deadline, from the click. A tab that takes a bid over first asks for its fate, with a write that cannot land, and signs it again only for the time that is left.
Asking first also lets the committee settle a wrong clock. The list of bids no longer waits for a price, so a reload in a stall shows it. `examples/auction/test/browser.test.ts` guards all three.
