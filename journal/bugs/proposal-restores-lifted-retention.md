# A proposed `ns set --max-size` put back an age that had been lifted

Scripts: `proposal-restores-lifted-retention`
State: fixed

A model that tested the clients found it. Two owners had two proposals open, and submitted the lifting of the age first. The other then put the old age back, and a saved bid was dropped.

It is [the stale copy](ns-set-restores-lifted-retention.md) by another path. The proposal held the other half of the retention as it had been, for up to seven days, and `submit` did not look.

The change's ID now holds the log's size at the copy. `submit` sends nothing if the setting has changed since. Expecting the very next number would have been exact, but any bid would then void the proposal.
A new file format would have shut out signers who run 0.3.0 offline.

That check alone left a gap, which [the leader now closes](overtaken-proposal-restores-limit.md). Proposals that 0.3.0 made are not checked.

The test is `a_proposed_setting_puts_back_nothing_that_has_changed_since`.
