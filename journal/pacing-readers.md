# Readers are paced by their own acknowledgements

## The problem

With 1,200 gateways on 15 machines and a steady 40,000 bids a second, readers had a p99 of 3,175 ms where writers had 602. The trace put the difference in one stage: a page waited 1 to 2 s for its member's link, even with three readers and no fault.

No link was full. [The window](bugs/readers-hold-up-writes.md) that keeps readers from holding up batches went by round trips to the fellow members, and those were stretched by waits for a processor. Any that took 50 ms too long halved the window, down to 16 KiB. After a second the waiting pages were dropped, and each reader then fetched them from disk through the same window.

Five earlier bugs had the same root: the soundings did not travel with the readers' bytes, and nothing checked that a smaller window had helped.

## Options

| Option | Verdict |
|---|---|
| No window | Readers then trailed writers by 1.06 and 1.5 times in two runs, but bids time out on a thin link |
| The kernel's own round trip, from `TCP_INFO` | It would leave out the waits for a processor. Not built: behind a proxy or a forwarder it measures only the first hop, and the simulator has no such signal |
| The quickest gateway's answer | A neighbour's never crosses the thin link. `a_neighbours_quick_answer_does_not_pass_for_a_clear_link` fails with it |
| **The gateways' own answers, and a cut that has to prove itself** | Built. [The rules](../crates/core/README.md#readers-give-way-to-writers) |

## What each rule gave

The simulator's auction has five members in three sites and six readers of 2 MB/s. A second in, every path between nodes gets 60 ms longer each way. These are the longest waits, in ms.

| | Writers | Readers |
|---|--:|--:|
| A window of a few round trips, halved on trial | 446 | 1,902 |
| The final rules, but with no room for 300 ms of traffic | 449 | 851 |
| With that room | 452 | 460 |

A window that only fits the usual round trip throttles readers at once when the path gets longer, before any rule can act. So the room for 300 ms matters most, and the trial is the backstop.

On 15 machines the change was not enough alone. With other tenants taking 26 of 120 cores, writers had a p99 of 748 ms and readers 4,812, since one member ended up sending 81 MB/s through a link that was really full. [Relays](heavy-pages.md) are for that.

## Wrong guesses

- **Halving is too weak a trial.** On a thin link the writers' own batches fill the room that readers leave, so the delay often did not fall. It was excused, the window grew on top of the excuse, and bids waited over a second. The trial now cuts to a quarter, and a link that has just proved thin gets no window back.
- **Growing from the window's size** let one quick answer at the head of a burst double a window that was never tested. It now grows from the bytes that were out behind the answer.
- **The writers' credit watches the same link.** While it took any longer round trip for a queue, only 15 of 20 bids a second were saved behind the readers' 100 ms, and `readers_that_can_reach_no_follower_give_way_too` failed. It passes since the credit was changed.
- **An excuse that followed the quickest trip** let jitter pass for a queue: the next trip was then too slow, and a quicker one after the cut was taken for proof. With round trips of 250 to 750 ms, `nodes_that_are_very_far_apart_slow_their_readers_only_at_first` failed on six seeds of eight. It fails on none now that an excuse keeps the longer trip, and a cut must save two fifths.
- **The simulator's thin links passed, and a real one did not.** In `readers-hold-up-writes` the worst bids of four runs took 3.6 to 8.9 s, against 0.9 before. A trace showed pages of 1 MiB following each other with no pause, so every batch waited 400 ms. Refusing to excuse such a page's own time left 5.2 s. With a rest after each, three runs had 0.4, 0.4 and 0.9 s, and readers got 1.4 to 1.7 MB/s, against 1.7 and 1.8. Its price is that readers over about 110 ms away may get only one such page at a time, which was not measured.
- **Half as much again for jitter** let three pages of 250 ms onto a thin link. A quarter lets two.

## What it costs

- When a link becomes thin, a write can wait behind 300 ms of readers' bytes until the first trial, where it was about 50. In the simulator's thin link, pages took up to 0.5 s in that first stage.
- A sudden delay of over 300 ms still holds readers back. With 200 ms more each way on every path, which also brought elections and moves, writers waited 2.4 s and readers 7 s. That was before the last changes to the trial, and was not measured again.
- One page of up to 1 MiB was the least that could be on a link, until [pages were made to fit the window](bugs/thin-site-link-stops-writer-again.md).
- `pages_give_way_to_the_signatures_of_followers` fails on one of the first eight seeds, where a bid waits over half a second. That was not traced.
- A gateway answers one sounding for each 16 to 256 KiB that it is sent.

The soundings of fellow members, the estimate of each one's round trip and the separate account of large ranges are gone.
