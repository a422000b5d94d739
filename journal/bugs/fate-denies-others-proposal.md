# `fate` denied a saved proposal to a key that had not signed it

Scripts: `fate-denies-second-signer`
State: fixed

A model that read the command suspected it, and a test showed it. Anybody may submit a proposal. But `fate` with the printed ID told such a key "not saved so far" of a saved change, or "never will be" if that key was revoked.
A model that tested the clients found the same for an owner who had signed another copy than the one that was saved.

The command asked only about what the key had signed, alone or as an owner.

A proposal's ID has a mark. For such an ID the answer now comes from the policy entries, whoever asks, and "never" only from a deletion. An ID that 0.3.0 proposed has no mark, and is still taken for one of the asking key's.

The test is `whoever_may_read_learns_the_fate_of_a_proposal_that_others_signed`.
