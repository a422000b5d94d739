# Each look-up of a long policy with few keys stalled its committee

Scripts: `heavy-policy-stalls-neighbours`
State: fixed

A model that tested rights found it. A namespace had 127 grants that each listed one key 16,384 times. Every look-up of it, which needs no token, held up a neighbour's writes for about half a second.

A namespace was weighed by its distinct keys, so this one counted as cheap. It fell asleep after a second, and followers got no head start on loading it. It is now weighed by all that a load must read, so it stays awake for five minutes and followers are warned.

The first look-up after those five minutes can still hold up the committee once, since the head start is only 100 ms.

The test is `a_key_weighs_as_often_as_a_load_must_read_it`.
