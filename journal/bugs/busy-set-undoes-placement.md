# In a busy namespace, `ns set` undid another command's placement

Scripts: none
State: fixed

A model that read the code noted it, and a test on real processes showed it. `ns set --own-committee` overlapped with `ns set --members 3`, and put the old number of members back. It mended that a round trip later, but not if it was killed or lost its answer.

A copy asks for the very next number, which a busy namespace never gives, and [then went with no condition](retried-set-restores-retention.md). The mending had none either.

A lone setting without `--id` now goes under an ID that has the leader guard it, as [a proposal's](overtaken-proposal-restores-limit.md) does, and is copied again if it is turned away. The mending is guarded too.
The test is `a_placement_in_a_busy_namespace_undoes_no_other_even_for_a_moment`.

It is still open with `--id`, with several settings, and in a repeated `ns create`. Their IDs must be the same in every run, so they cannot hold the size at which the copy was made, and a write has no other room for it.
Refusing those would be exact, but would stop one admin's plain script on every busy namespace. `a_named_placement_in_a_busy_namespace_undoes_no_other` shows it, and is ignored.

[A change now lists the single fields that it sets](../one-entry.md), so nothing is copied. That test passes, and the guards, the retries and the mending are gone.
