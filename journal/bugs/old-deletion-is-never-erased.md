# A payload that was deleted under 0.4.0 stays on the disks

Scripts: `old-deletion-is-never-erased`
State: fixed

A model that listed the known faults found it. A namespace was deleted under 0.4.0, and the network was upgraded. Its payload was still in the members' journals 100 s later. One that is deleted after the upgrade is erased.

[Erasure](../erasure.md) works from a list of dropped payloads, which 0.4.0 did not keep.

The first start now notes the segments whose headers are from before 0.5.0, and the annex, which has no headers. The cleaner empties each once, whatever that gains, and a restart does not undo its work. The format's version tells that first start, and is now 5.

The cost is one copy of all that those segments hold, at the cleaner's 20 MB a second, and it waits while the disk has no room. An annex that 0.5.0 wrote is copied needlessly. Zeroing all that the index does not point to would write less, but needs every live place in memory, and a mistake there would erase entries.

The test is `no_segment_of_an_earlier_release_stays_though_it_is_not_worth_cleaning`.
