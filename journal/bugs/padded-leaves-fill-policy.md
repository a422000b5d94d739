# Readers could fill a policy by listing themselves as they left

Scripts: `padded-leaves-fill-policy`
State: fixed

A model that tested 0.6.0 found it. A reader left with its own key listed 16,384 times, and 127 such readers filled the policy for ever.

A withdrawal may list its signer any number of times, and the policy keeps and counts each copy. It is the only change that needs no rank.

Leaders now answer `over_quota` if a key with no rank lists more than two keys. Two are allowed since clients pass lists on as they are given. The accept function is unchanged, so a committed one stays valid, and a policy that is full already stays full.

`a_reader_that_leaves_adds_no_long_list_to_the_policy` shows it. It costs nothing.
