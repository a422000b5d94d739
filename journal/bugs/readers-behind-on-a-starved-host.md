# The outside check's own readers fell behind on a starved host

Scripts: none
State: fixed

The outside check found it. `outside/run --upgrade-from` with a build of 0.2.0 failed `progress` while other work held the host's load average near 200 on 32 cores. After a storm of faults, the hall's readers on three nodes were still behind 60 s later, with pauses of about 12 s between their ranges.

The fault was in the check, and had nothing to do with the upgrade. A log of every range showed that:

| What shared three cores with busy loops | Outcome of `--sideshows hall,surges --faults storm` |
|---|---|
| The nodes and the check, with 4 loops | It failed. No range was declined. The readers' process got a tenth of a core, and its event loop stalled for up to 3.6 s |
| The nodes alone, with 12 loops and with 36 | It passed, and the readers were level within 19 s of each storm |

One Python process held the readers of all seven nodes, and needed over half a core just for their live pages. It also gave a range up after 2 s, threw the answer away when it came, and asked again. So each late megabyte made the next one later, and a run of such rounds looked like a pause.

Each reader now has a process, and waits for an answer for as long as its connection lasts. That is stricter, since a node that drops a range now fails the run. The limit of 60 s and the load are as they were.
On a network that exists, a machine can vanish, so a reader there asks again after 10 s. Waiting alone was tried first, and one starved process still fell behind. With both changes the first row had no violation.

`outside/tests/test_seats.py` fails on the old reader. The cost is six more Python processes.
