# Why a million seeds missed wrong clocks, falling floors and full disks

The simulator already jumped clocks, set retentions and filled disks. It reached most of these faults, and nothing called them wrong.

| Fault | Why no seed failed | What judges it now |
|---|---|---|
| A wrong clock closes, expires and drops | The checker judged by the log's own time stamps, so a wrong time agreed with itself. Retentions and closing times were at most a second away, so they had passed by any clock | Every stamp, refusal and floor is held against the true time. Some retentions and closing times are minutes away |
| Members trim separately | "Trimmed" was an answer that the record did not keep, and no storm lifted a retention | A floor is remembered across all readers, and compared with every disk at the end |
| All disks fill | One disk filled at a time, for at most 6 s, and progress was demanded only after healing | All fill together, and reads and trims must work while they are full |
| The lead goes round | Only the end of a run was judged. The one limit was three million events | Terms and messages are counted between faults. One storm in ten lingers for 90 s, so that slow loops show |

The common cause is that the checks were the four promises, and these faults break none of them. The faults were also chosen to be independent and brief, while real ones are shared (one NTP server, one size of disk) and last until somebody comes.

## How sharp the new checks are

Of 1,000 seeds, with one rule left out:

| Rule | Seeds that fail |
|---|---|
| `core.time_needs_a_majority` | 157 |
| `core.reads_go_by_the_agreed_floor` | 44 |
| `core.jumps_must_last` | 16 |
| `core.catch_up_carries_floors` | 2 |
| `core.heirs_are_fitter` | 96 |
| `core.full_members_take_changes` | 45 |
| `core.stuck_members_abstain` | 0 |
| `raft.full_backlog_is_silent` | 0 |

Each also has a script that always fails without it.

## What they found at once

- A follower whose checks hung answered entries that it had no room for, and the leader sent them again at once, over 1,000 times a second. It now stays silent (1 seed of 6,000).
- A hung member voted for leaders that could commit nothing without it, so the lead changed every 3 s (1 of 4,000).
- A first version of the fix for full disks went by the leader's own last report, and turned data away for 10 s after space was freed (1 of 4,000).

## Wrong guesses

The first limit on messages, 2,000 in any one second, failed 17 seeds of 2,000. The two that were traced were a peer that was down, which the simulator dials again at once where the real driver waits.
A backlog that is answered all at once can look the same. So only messages on an open connection count, and only if they go on for three seconds.
