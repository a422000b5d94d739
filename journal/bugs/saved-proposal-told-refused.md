# A saved proposal was told `refused` when it was submitted again

Scripts: `saved-proposal-told-refused`
State: fixed

A model that tested the clients found it. Two owners signed a rotation that replaced one of them. It was saved, and a second `submit` was answered `not_yet`, or `refused` once it had lapsed. 0.3.0 passes the script.

`submit` drops the shares of keys that are not owners now. This release shows an owners' ID only to signers who were once a full set, so the remaining share was judged as a new write.

`submit` now looks for the change in the policy, which it had already fetched, and sends the saved write if it is there.

The test is `a_saved_proposal_keeps_its_number_when_a_signer_is_no_longer_an_owner`.
