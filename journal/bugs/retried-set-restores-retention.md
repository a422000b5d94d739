# An `ns set` that lost an answer left a lifted age in force

Scripts: `retried-set-restores-retention`
State: fixed

A model that tested the clients found it. A command with two settings overlapped with the lifting of an age, lost an answer, and was repeated. It said `saved`, the age was back, and a later bid was dropped.

[The first fix](ns-set-restores-lifted-retention.md) sent such a copy with no condition, and mended it afterward. The first run ended before it could mend, and the second took the stale copy for the truth. A kill would have done the same.

Each entry with a copied part now asks for the very next number, also among several. A copied age or size is never sent in any other way, so there is nothing to mend.

In a namespace that is too busy for that, `ns set --max-size` is refused while an age is in force, and the other way round. It says to give both. Placements and absent limits drop no data, and still go with no condition there, because a hot namespace is the very one that needs `--own-committee`.

The test is `a_lifted_limit_is_never_back_in_force_even_for_a_moment`.
