# After an upgrade, clients of 0.5.0 timed out in a namespace that was ever recovered

Scripts: `recovered-lot-shuts-out-old-clients`
State: fixed

A model that tested the fixes to eras and closes found it. docs/guarantees.md promises that a release serves the clients of earlier ones.

A network had a recovery under 0.5.0, and its nodes were then upgraded. The command line of 0.5.0 ran `write --expect-seq` and `ns trim` with present numbers. Both ended `unknown`, with "the node sent malformed bytes: Unexpected variant tag: 14". After a new client had made one write with `--expect-seq`, the old `read` timed out with "the node sent something false". All three showed in every run, and all work where there was no recovery.

[The fix for old trims](old-trim-drops-new-era.md) had added a kind of order, `InEra`, and an answer, `other_era`. An old client could decode neither.

Both new tags are gone. A write names its era in the nonce of a `Signing`, which 0.5.0 reads. `other_era` has the number of `stale_copy`, which no node sent any more. So old readers work, and an old client's number gets `not_yet` at once, on a connection that stays open. Its text asks for an upgrade, though of the nodes, and cannot be changed. It is the client that needs one.

Old clients' numbers still do not land past a `Resume`. These ways to let them were weighed:

| Rejected | Why |
|---|---|
| New clients name era 0, and a bare number counts | Clients of 0.4.0 could then read no trim in any namespace |
| A bare number counts on a connection that names no version | Anybody could replay a lost trim there |
| It counts if its deadline is just 30 s away | So is that of every lost trim, once |

The test is `clients_of_0_5_0_can_decode_what_eras_add`.

The script once seemed to fail, because it was given a later build that still called itself 0.5.0. That has `--era`, and its nodes too decline a number that names none. With the release itself, `9e20b798`, it passes.
