# A deleted payload stays on disk if a failover under 0.4.0 left a second copy

Scripts: `upgrade-keeps-deleted-payload`
State: fixed

A model that tested upgrades found it. 80 s after the deletion, the payload was still in the former leader's first journal segment. With the same failover under 0.5.0 it was gone in about 33 s.

A node lists only the stray copies that its own process wrote or replayed, and nothing looked in segments from before the upgrade. [Emptying those once](old-deletion-is-never-erased.md) leaves only what the index points to, and the same test shows it.
