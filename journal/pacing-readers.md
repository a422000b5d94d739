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

## Wide links that stall

On starved machines, round trips stretched by 50 to 100 ms at the p99. In one run [readers fell ten seconds behind](bugs/heavy-readers-stay-behind.md), while pages waited 4 s for the window of a member whose sockets held them for under 0.3.
A trial compares two round trips, so on such a path chance decides it, and each false verdict cuts the window again.

In a model, five gateways want all of a link of 80 MB/s, and every round trip has a delay that is drawn afresh now and then. These are the shares of the link that they get, as means of eight seeds.

| Rule | 2 to 102 ms, every 50 | 2 to 252, every 100 | 30 to 130, every 50 | 80 to 140, every 200 | 30 to 430, every 300 |
|---|--:|--:|--:|--:|--:|
| Before | 0.70 | 0.26 | 0.38 | 0.46 | 0.22 |
| A trial must save two fifths, even if it ends within the limit | 0.73 | 0.31 | 0.55 | 0.63 | 0.25 |
| After a thin verdict, the window that would just fit | 0.69 | 0.27 | 0.42 | 0.49 | 0.23 |
| No trial on a link that carries 24 MB/s | 1.00 | 0.86 | 0.87 | 0.80 | 0.45 |
| The same from 7 MB/s | 1.00 | 0.90 | 0.94 | 0.81 | 0.48 |
| **The second and the fourth, with a trial past 600 ms** | 1.00 | 0.84 | 0.90 | 0.91 | Not run |

The lower threshold let a link of 20 MB/s keep too long a queue. The price of the higher is that a wide link which is really full holds writers' messages for about 300 ms, where a trial brought that to 100.
Stalls of the gateways alone did not shrink the window in the simulator: with four of 15 paused for up to 400 ms at a time, the others' readers had the same p99 with and without it.

## What it costs

- When a link becomes thin, a write can wait behind 300 ms of readers' bytes until the first trial, where it was about 50. In the simulator's thin link, pages took up to 0.5 s in that first stage.
- A sudden delay of over 300 ms still holds readers back. With 200 ms more each way on every path, which also brought elections and moves, writers waited 2.4 s and readers 7 s. That was before the last changes to the trial, and was not measured again.
- One page of up to 1 MiB was the least that could be on a link, until [pages were made to fit the window](bugs/thin-site-link-stops-writer-again.md).
- `pages_give_way_to_the_signatures_of_followers` fails on one of the first eight seeds, where a bid waits over half a second. That was not traced.
- A gateway answers one sounding for each 16 to 256 KiB that it is sent.

The soundings of fellow members, the estimate of each one's round trip and the separate account of large ranges are gone.
