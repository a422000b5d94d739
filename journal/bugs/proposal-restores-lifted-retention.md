# A proposed `ns set --max-size` put back an age that had been lifted

Scripts: `proposal-restores-lifted-retention`
State: fixed

A model that tested the clients found it. Two owners had two proposals open, and submitted the lifting of the age first. The other then put the old age back, and a saved bid was dropped.

It is [the stale copy](ns-set-restores-lifted-retention.md) by another path. The proposal held the other half of the retention as it had been, for up to seven days, and `submit` did not look.

The change's ID now holds the log's size at the copy. `submit` sends nothing if the setting has changed since, so it needs a key that may read the namespace. Expecting the very next number would have been exact, but any bid would then void the proposal.
A new file format would have shut out signers who run 0.3.0 offline.

Two such proposals that are submitted within one round trip can both pass the check. The later `submit` then says so on standard error, since it cannot sign a repair. `--expect-seq` with the very next number rules that out. Proposals that 0.3.0 made are not checked.

The test is `a_proposed_setting_puts_back_nothing_that_has_changed_since`.
