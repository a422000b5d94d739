# Seeds that still fail

Scripts: none
State: open for lack of time

The simulator found these while the other bugs were fixed. None lost, doubled or reordered a write. Each belongs to the build that it ran on, and none has a script of its own yet.

| Seed | What the judge saw | What is known |
|---|---|---|
| 74009926, 80009645, 81040516, 81052621, 81098539 | A private read stays `busy` | Most clocks were a year slow, and were then put right. A step forward is believed after 10 minutes, and until then a token's expiry is in doubt. This is a cost of [deciding nothing at a doubtful time](slow-minority-late-bid.md) |
| 4422, 5668, 7115662, 81067380 | The terms keep growing | A drained leader wins again after each handover, or a leader's index hangs while a needed member must catch up. The last two are not traced |
| 7114382 | An idle network keeps flushing | Not traced |
| 81039046 | A first entry is never read | Not traced |

Seeds 81000000 to 81100000 ran on `3b729a8`, which has all the fixes to the nodes, and five failed. Seeds 3181873 and 3622757 of 0.3.0 are not traced either.
