# `operator rotate` of a former key says `saved`, and only admits another operator

Scripts: `rotating-former-key-admits-stranger`
State: fixed

A model that tested keys found it. The stewards replace A by B, and then run the command again with A and C. It exits 0, B keeps the nodes, and C is a new operator with none.

The command finds former keys, so that it can be repeated. The fold then passes over the succession, but the admission before it counts.

The command, and `submit` for a proposal, now send nothing unless the roster shows that the succession will count, or has. Two rotations of one key in the same instant can still both be admitted, which `operator list` shows. The test is `a_change_of_key_needs_a_member_to_spare_and_its_signer_and_can_be_repeated`.
