# A trim by a group's admin keeps a returning member from catching up

Scripts: `admins-trim-stops-majority`
State: fixed

A model that tested 0.6.0 found it. docs/guarantees.md promises that a committee works while a majority of it runs.

A worker with `admin` trims its group's log while one of three nodes is down. Another node dies, and the absent one returns. The two that run save nothing, in any namespace of the committee. The log advises `--new-disk` on the leader, which holds the only running copy of the latest writes. It showed in 5 of 5 runs.

## Cause

A voter that hears no second one passes a gap only with a [leave](../leaves.md). That held the owners' changes and no grant, so the admin seemed to have no right. A backup judged a full or unfinished copy's leave by the same code.

## Fix

A leave holds the last grant of `admin` to the trim's signer. The member also goes by the grants, revocations and withdrawals on its own disk, so an admin that it knows to be revoked gives no leave. The log now says to start the other members, and to use `--new-disk` only once a majority runs without the leader.

A leader of 0.6.0 still sends no grant. A member of this release then passes the gap if the grant is on its own disk.

## Test

`a_member_that_hears_only_its_leader_passes_over_what_a_groups_admin_has_trimmed` in the simulator, and the tests of crates/recover/src/leave.rs for backups.

## Cost

A group's leave has one more entry.
