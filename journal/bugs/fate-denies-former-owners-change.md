# `fate` said "never will be" of a saved change that a former owner had signed

Scripts: `fate-denies-former-owners-change`
State: fixed

A model that tested the clients found it. An owner of a private namespace was rotated out and revoked, and was then told that a grant which he had signed was not saved.

One owner of several finds its share by reading the log. A key that might not read was taken for a plain writer, so the answer about its own IDs stood for the owners' too.

The committee shows such a key nothing, and answering "cannot tell" to every key that may not read would take `fate` from bidders. So a proposal's ID now begins with a mark, and for those IDs the command exits 4.
For an ID that 0.3.0 proposed, or that a program gave a write of several owners, the answer to a key that may not read covers only what it signed alone.

The test is `a_former_owner_is_not_told_that_what_it_signed_is_not_saved`.
