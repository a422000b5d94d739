# Readers fill their gaps slowly on a starved host

Scripts: none
State: open for lack of time

The outside check found it. `outside/run --upgrade-from` with a build of 0.2.0 failed `progress` on `26573a0`, while other work held the host's load average near 200 on 32 cores. After a storm of faults, the hall's readers on three nodes were still behind 60 s later. Nothing was lost or wrong.

Their live pages kept coming. The worst reader's ranges took up to 3 s each, with three pauses of about 12 s, so it gained 9,000 entries in that minute. Whether the nodes or the check's own starved process caused the pauses is not known.
A build from before [readers gave way to writers](readers-hold-up-writes.md) failed in the same way under such a load. The same command and seed passed at a load average of 35 to 80.

No smaller test shows it. The next step is to record the declined and unanswered ranges, which the check now leaves out.
