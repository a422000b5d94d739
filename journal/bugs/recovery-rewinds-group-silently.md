# After a recovery a group gives new entries under numbers that it has already given

Scripts: `recovery-rewinds-group-silently`
State: fixed

Two models that tested groups found it. A recovery took a lot and its group's log back together, so the group's place was one that remained. The worker exited 0 and gave other bids under ten old numbers, which a sink that passes over repeats would drop.

A group cannot know whether its log lost commits. So after its `Resume`, each namespace that was also recovered since its place now fails as diverged, and names that place for a seek. Namespaces that were created after the `Resume` are exempt, and so are places that are kept in a database.

The cost is a seek for each recovered namespace, also after a recovery that lost nothing. An earlier attempt only told sinks to compare `time` too, which leaves the lost entries in the sink, unreported.

A group that is lost whole leaves no trace, and begins as a new one. To demand seeks of it would demand them of every new group on that network for ever. So the manual says so, and names `time` among what tells a repeat.

The test is `test_a_group_that_is_recovered_with_its_lot_waits_for_a_seek` in `conformance/test_starts.py`, for all three clients.
