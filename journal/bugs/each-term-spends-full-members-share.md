# Each new term lets more data onto a full member

Scripts: `each-term-spends-full-members-share`
State: open for lack of time

A model that tested [the fix for full disks](absent-member-counts-as-room.md) found it. One member of three was down, another was just below half its reserve, and an app kept sending large entries. After 11 to 14 restarts of the third, reads, revocations and trims stalled until the absent member returned. Nothing was lost. Before that fix, the full member exited after five restarts.

Each new leader takes data for up to a second before it holds the absent member to be away. The full follower stores at most 32 MiB of such data. It then refuses the next batch that has any, and all later batches wait behind that one.

The script's 14 restarts come close to that share without always spending it: it failed 3 of 3 times on a loaded host, and 1 of 5 on a later build and a calmer host. So a pass shows no cure.

Nothing was tried. A new leader could take no data until it has heard that a majority has room.
