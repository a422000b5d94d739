# While a recovered roster answers, a plan calls running members silent without asking them

Scripts: `live-roster-hides-unlisted-members`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that a saved write is never lost while a majority survives.

Three nodes join and take a namespace. The roster is recovered from a backup that lacks them, and `node add` has not been repeated yet. Another committee then loses two nodes. The plan says "no answer from" those two, and from three bare keys that it has never asked. With `--lost-silent`, which the manual offers for that message, it also replaces the healthy committee. `apply` exits 0, and the 20 writes that were saved since the backups are gone. It showed in 2 of 2 runs, and not if the roster's backup lists the three. The steward's profile has none of their URLs.

## Cause

[Nodes now name the peers that their roster lacks](recovered-roster-lacks-members.md), but `Inquest::hold` in crates/recover/src/plan/inquest.rs asks for those lists only if the roster cannot be read. It now also asks if the roster has ever been recovered, which costs each node's list. The test is `a_plan_finds_unlisted_members_while_the_recovered_roster_answers`.
