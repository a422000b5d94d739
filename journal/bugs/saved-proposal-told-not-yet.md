# A key that cannot read learns nothing by repeating a proposal with a copied setting

Scripts: `saved-proposal-told-not-yet`
State: open for lack of time

A model that tested [the fix for proposals](proposal-restores-lifted-retention.md) found it, and that fix had caused it. A former owner submitted a saved `ns set --max-size` again, and got exit 5, which says that it is not saved. 0.3.0 gave its number.

`submit` must read the policy to know that the copied part is not stale. A key that cannot read it cannot tell a saved proposal from one that would drop data, and cannot sign a question in the owners' name.

The command now exits with 4, and says that the proposal may be saved. `a_proposed_setting_puts_back_nothing_that_has_changed_since` tests that. The script asks for the number, and still fails.
The earlier fix stays, since its bug dropped saved bids. A full cure needs a change that sets one limit alone, which is a change of format.
