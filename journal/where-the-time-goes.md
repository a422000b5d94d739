# Where the auction's time goes

The main job is 40,000 bids a second with 3 s of 80,000, among 1,200 nodes on 15 virtual machines of 8 cores in three sites, with the largest operator's 77 nodes killed in the spike.
`peers/trial.py` runs it, and `python3 -m trials.spent OUT/LABEL` prints each machine's share. Every run here had IFMA, and kept every promise. Waits are in ms.

## The questions

These need the machines, since one host has neither their links nor their limits:

1. What does each machine spend its time on, and why are the last ones last?
2. If the clients used only a few gateways on each machine, what would be the next limit?
3. What do steering the clients, the readers' one stream, and leaving members that pause each gain there?

## The limit

The sites are 20, 28 and 35 ms apart. Under the best leader a majority is 20 ms away. A bid from another site needs its way there and about one such round trip, which is 20 to 34 ms.
A bid under a closing time from the leader's own site needs two round trips, [one of them for the clocks](closing-time.md). A third of the bids come from there, so **the limit of the p99 is about 42 ms**, with a flush of 1 ms and two checks of 0.5.

The work that cannot be avoided is five checks of 3 µs for each bid, which is 1.2 of the 120 cores in the spike.
4. With cold links mended and readers resuming from memory, what is left?
5. What do the final build, `09b51ef6`, clients that stay and the sketch of the floor give in turn?
