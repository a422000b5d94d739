# On a starved host, readers of a heavy namespace stay behind after a fault

Scripts: none
State: open in part. Two causes are fixed, and no run at full size has confirmed that yet

The outside check found it, with `--relays --nodes 12 --seed 3 --rate 500 --rounds 1 --faults kill,freeze,move,reboot`. Twelve readers follow a private namespace that takes 6 MB a second, and each fills its gaps one range at a time.

After a member had been frozen, three of them were still behind 60 s later. They got about one range a second, of about 2 MB. Once the writers had stopped they got up to 15 a second, and reached the end with no gap and no wrong entry.

The host had a load average of 60 to 90 on 32 cores. An earlier run, at 200 or more, failed in the same way. At a load of 25 the same flags broke no promise, and the readers were level within 2.1 s of each fault. That run still failed, for lack of a busy second at so low a rate.

So it takes a starved host, and the cause is not known. One Python process carries all the check's links, so the fault may be the check's.
It may also have come with the readers' new stream, since `9f03475f` passed one run of `--relays` on a crowded host. Side by side on the calm host, with fewer sideshows, both builds kept up. But the old one relayed 2,313 pages and the new one 37, so this load now tests relays much less.

## At full size

On 15 starved machines, one run's readers fell ten seconds behind in the spike and stayed there, while writers had a p99 of 810 ms. Most readers' gateways had gathered at the one steady follower. Its machine sent 111 MB/s early on, and 30 to 49 just after the spike, while its pages waited up to 4 s for the window.

- **The window took stalls for a thin link.** In a model, readers got a quarter to a half of such a link, and [now get over four fifths](../pacing-readers.md#wide-links-that-stall). The test is `stalls_do_not_keep_readers_from_filling_a_wide_link`.
- **A stream gave its gap up after 2 s,** though the member's answer was only waiting behind those pages. Its readers then filled the gap themselves, in pages of half that small window, and were the last of all. A stream now waits as much longer as its source's pages are late, up to 6 s.

A wrong guess was that the client's own window had shrunk to one page. It does not apply to follows.

**What is left.** A follower whose own readers wait for its link does not send any away, as a leader does. Entries that are sent again are not relayed, so ten gateways that are behind take ten copies. A client that is far behind gives half of its room to live pages that it cannot use yet.
The ignored test `what_a_crowd_has_missed_comes_down_its_tree` shows the copies. The next step is to repeat the run at full size, and the outside check on a starved host.
