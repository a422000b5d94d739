# A key that could not read learnt nothing by repeating a proposal with a copied setting

Scripts: `saved-proposal-told-not-yet`
State: fixed

A model that tested [the fix for proposals](proposal-restores-lifted-retention.md) found it, and that fix had caused it. A former owner submitted a saved `ns set --max-size` again, and got exit 5, which says that it is not saved. 0.3.0 gave its number.

`submit` had to read the policy to know that the copied part was not stale. A key that could not read it could not tell a saved proposal from one that would drop data, so nothing was sent.

[The leader now makes that check](overtaken-proposal-restores-limit.md), after it has looked for the ID. So any key sends the proposal, and gets its number or `stale_copy`.

The test is `a_key_that_may_not_read_can_submit_and_repeat_a_proposal_with_a_copy`.
