# After an upgrade, clients of 0.5.0 time out in a namespace that was ever recovered

Scripts: `recovered-lot-shuts-out-old-clients`
State: open

A model that tested the fixes to eras and closes found it. docs/guarantees.md promises that a release serves the clients of earlier ones. The note on `old-trim-drops-new-era` admits the break, but no document does, and the client is told nothing useful.

A network had a recovery under 0.5.0, and its nodes were then upgraded. The command line of 0.5.0 ran `write --expect-seq` and `ns trim` with present numbers. Both ended `unknown`, with "the node sent malformed bytes: Unexpected variant tag: 14". After a new client had made one write with `--expect-seq`, the old `read` timed out with "the node sent something false". All three showed in every run, and all work where there was no recovery.

An old client's numbers count as era 0's for ever, so the leader answers `other_era`, which that client cannot decode. Nor can it decode an entry with `Order::InEra`. Upgrading only the nodes is enough to stop every old program that uses an expected number, such as the example's auctioneer. Namespaces that are created in a recovered committee begin with a `Resume`, so they are all affected.

A trim that 0.5.0 proposed and signed after the recovery is also `other_era` once the nodes are upgraded. Look too at an old group's workers, which trim their log, and at an old client's other calls on the connection that it drops.
