# A repeated `ns create` put back a limit that had been lifted

Scripts: `unfinished-create-restores-lifted-retention`, `old-create-restores-lifted-retention`
State: fixed

A model that tested apps found two ways. A first run that had lost its link, or a repeat by the command line of 0.4.0, set a retention again that the owner had since lifted. All saved bids were dropped, and a private lot became public.

A creation knew that a field was done only by a write's ID. The interrupted run had used none, and 0.4.0 spells those IDs in another way.

A creation now sets a field only if no entry has ever set it. Released programs cannot be changed, so a leader also answers `not_entitled` to a setting under a creation's name whose field has been set. That closes the gap between a client's read and its write too. The accept function is unchanged.

It costs four bytes for each policy in memory. `ns create --open` after `ns set --open=false` is now a conflict. The tests are `an_unfinished_creation_sets_no_field_that_has_been_set_since` and `a_creation_that_0_4_0_repeats_undoes_no_later_change`.
