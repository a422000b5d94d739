# On links of 4 Mbit/s that two members share, readers stop a writer again

Scripts: `thin-site-link-stops-writer`
State: fixed

On `053f243b` the script failed in two runs of three, on a busy host, with 19 and 23 of 70 bids ending `unknown`. It passed on `9805840e` beside them. Nothing was lost.

**The root** was the size of a page. A range came in pages of 1 MiB whatever the link, and one takes two seconds at 4 Mbit/s, so no window could keep the queue short. A page now fits the window, from 128 KiB up. The script then passed five runs of five, though the lead still changed hands two or three times in each.
A first rule, half of the window with no floor, slowed a reader that asks for one page at a time on a starved host.

**A second cause** made `site-link-holds-up-writes` and `readers-hold-up-writes` fail 7 runs of 24 on a crowded host, with worst bids of 2.6 to 3.8 s. A log of the window's rounds showed one quick answer taking it from 455 to 1,306 KiB. Live pages take another connection than ranges and pass them, and the window grew from all that was out. It now grows only from what has come back quickly.
The two scripts then passed 18 runs of 18 at a load of 190, with worst bids of 0.4 to 1.9 s against their limit of 2.
On a later build they failed again, 4 runs of 8, with windows that stayed small. The smaller pages no longer earned the rest in which writers catch up, which began at 256 KiB. With a rest from 64 KiB, readers get about 2.5 MB/s in place of 3.5, and `readers-hold-up-writes` passed 8 runs of 8 at a load of 220. That rest left a simulated link too idle, so after a page of under 256 KiB it is now half as long.
**`site-link-holds-up-writes` still failed 2 of those 8,** with bids of 2.4 and 3.2 s. That was not traced, and is [open](starved-node-takes-a-queue-for-none.md).

**A wrong guess** was that two members on one link excuse each other's queue and grow on top of it. Half of those 18 runs forbade growth under such an excuse while ranges waited, and did no better, so that is not kept.
