# Loosening a rate locked a key out for hours

Scripts: `new-rate-locks-out-rested-key`
State: fixed

A model found it, from a like bug in another system. A key had made 9,000 of its 10,000 writes a day. After the limit became one a second, it was told to wait 9,000 seconds.

An account holds what a key has used, and that was carried over whole. It now counts for at most the new amount, so a key waits one period at most.

The test is `a_key_owes_no_more_than_the_whole_of_a_new_amount`.
