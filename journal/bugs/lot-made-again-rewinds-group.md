# A group is not told of a lot that a recovery lost and the app made again

Scripts: `lot-made-again-rewinds-group`
State: open after a failed attempt

A model that tested the fixes to consumers found it. After a recovery that may have taken a group's commits, each recovered namespace fails until a seek.

A group dealt with 10 bids of a lot that was created after the backup. The recovery lost the lot and those commits. After the resumes, the app created the lot again, which gives the same ID. The group gave other bids under 9 numbers that it had given before, and did not report that lot. It reported only an older lot, which had lost nothing. It showed in 3 of 3 runs. In the control the lot was older than the backup, and was reported. Release 0.5.0 has it too.

`check_not_rewound` exempts a namespace whose first entry is later than the group's `Resume` (`crates/client/src/app_reader/starts.rs`). One that is made again looks the same. A sink that tells repeats by `ns` and `seq`, as the manual of 0.5.0 says, drops the new bids and keeps the lost ones. `docs/cli.md` still advises passing over numbers that were seen.

`checkNotRewound` in `sdk/typescript/src/app-starts.ts` has the same rule. Cursor files and PostgreSQL keep the lost place, and do report it. The group's log may hold nothing that tells such a lot from a new one, and then the manual must admit the case.

The recovery has taken the lot, its listing and the group's place, so nothing on the network tells it from a new lot. Without the exemption, every lot that is ever created after the recovery would need a seek. The manual now says that such a namespace begins anew, and that `time` tells a repeat too.
