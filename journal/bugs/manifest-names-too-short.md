# A node could have searched for a key that got another gateway's answers

Scripts: none
State: fixed

A model that read the code found it. A manifest named a gateway by the first 8 bytes of its key, and a follower gave the answer to the first of its gateways that began so. Among 1,200 nodes, such a key takes about 2^54 tries. Nobody made one.

A manifest now names 16 bytes. That costs 8 bytes for each answer that goes through a follower. The test is `a_key_that_shares_fifteen_bytes_with_a_gateways_is_not_taken_for_it`.
