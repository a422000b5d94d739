# For 12 s after a link was made, entries were stamped as early as its dial was long

Scripts: none
State: fixed

A model found it while it ran `start-time-makes-cursor-skip` ten times. Once, `--from TIME` skipped a bid that was sent after that time. The bug was in no release.

## Cause

A leader stamps by the clocks of a majority, and carries each reading forward from when it came. To save wake-ups, the time had come to ride on a review's question. The first such question waits for its link, so its reading was late by the whole dial, and nothing replaced it for 12 s. A lot closed late by as much.

| Six networks on one host | A stamp, less the time at which the command began |
|---|---|
| 0.6.0 | 3 to 14 ms |
| Before the fix, in the first 12 s | -16 to -1 ms |
| After it | 4 to 11 ms |

## Fix

The time rides on a question only once the peer has spoken on that link. The test is `no_word_of_the_time_waits_for_a_dial`. It costs one message for each new link. A stamp can still be early by the time that a member's word takes to come, as in 0.6.0.
