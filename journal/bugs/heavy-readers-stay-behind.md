# On a starved host, readers of a heavy namespace stay behind after a fault

Scripts: none
State: open

The outside check found it, with `--relays --nodes 12 --seed 3 --rate 500 --rounds 1 --faults kill,freeze,move,reboot`. Twelve readers follow a private namespace that takes 6 MB a second, and each fills its gaps one range at a time.

After a member had been frozen, three of them were still behind 60 s later. They got about one range a second, of about 2 MB. Once the writers had stopped they got up to 15 a second, and reached the end with no gap and no wrong entry.

The host had a load average of 60 to 90 on 32 cores. An earlier run, at 200 or more, failed in the same way. At a load of 25 the same flags broke no promise, and the readers were level within 2.1 s of each fault. That run still failed, for lack of a busy second at so low a rate.

So it takes a starved host, and the cause is not known. One Python process carries all the check's links, so the fault may be the check's.
It may also have come with the readers' new stream, since `9f03475f` passed one run of `--relays` on a crowded host. Side by side on the calm host, with fewer sideshows, both builds kept up. But the old one relayed 2,313 pages and the new one 37, so this load now tests relays much less.

The next step is to run both builds side by side on a starved host.
