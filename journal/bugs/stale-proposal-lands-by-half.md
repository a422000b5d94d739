# A stale proposal landed by half if its submitter could not read

Scripts: `stale-proposal-lands-by-half`
State: fixed

A model that tested [the leader's check](overtaken-proposal-restores-limit.md) found it, and that fix had caused it. A courier submitted a stale `ns set --close-at 6s --max-size 1GB`. The closing time was saved, the retention was turned away, and the lot closed for good.

Such a key now sends without looking, and the leader judges one entry at a time.

The first entry's ID now guards the copies of the whole proposal, so nothing lands if any is stale already. Sending the copies first would not have covered a proposal with two.
A setting that changes between two of a proposal's entries still stops it half way, as any failure there does, and `submit` says so.

The test is `no_part_of_a_stale_proposal_lands_whoever_submits_it`.
