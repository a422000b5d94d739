# A deleted payload stays on disk if a failover under 0.4.0 left a second copy

Scripts: `upgrade-keeps-deleted-payload`
State: open

A model that tested upgrades found it. 80 s after the deletion, the payload was still in the former leader's first journal segment. With the same failover under 0.5.0 it was gone in about 33 s.

From reading, `core/member/bodies.rs` lists only the copies that this process wrote or replayed, and nothing looks in segments from before the upgrade. A cure would sweep those once. None has been tried.
