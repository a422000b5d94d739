# Each read of a namespace with a long policy stalled its committee

Scripts: `long-policy-wakes`
State: fixed

A model that tested storage polled a quiet queue that had been trimmed 900,000 times. Each poll held up a neighbour's writes for nearly 2 s.

A namespace's weight counted only keys and IDs, so this one weighed nothing. It fell asleep after a second, and its followers were not told to load it ahead of its batch, behind which every later batch then waited.

The weight now counts policy entries too, so such a namespace stays awake for up to five minutes. A leader also gives its followers as long to load a large namespace as it took itself, up to 2 s, where it gave them 100 ms.
The first request after a sleep waits that much longer. A load still holds the whole policy in memory for a moment.

`a_long_policy_is_large_though_it_names_no_keys` fails without the new weight. The longer wait has no test of its own.
