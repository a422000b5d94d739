# A proposal with a later number put back a lifted age

Scripts: `numbered-proposal-restores-retention`
State: fixed

A model that tested [the fix for proposals](proposal-restores-lifted-retention.md) found it. Owners signed two proposals with `--expect-seq 2` and `--expect-seq 3`. The first lifted the age, the second put it back, and a saved bid was dropped.

Any `--expect-seq` turned off the check for a stale copy, though only the very next number makes a copy safe. Now only that number does.
The test is `a_proposal_with_a_later_number_puts_back_nothing_either`.
