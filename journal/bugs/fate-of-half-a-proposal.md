# `fate` said "saved" of a proposal that had stopped half way

Scripts: `fate-of-half-a-proposal`
State: fixed

A model that tested the clients found it. The answer to the first entry of a long proposed revocation was lost. `fate` called the printed ID saved, while the last key still bid.

`submit` printed the ID of the entry that had failed. It now prints the last entry's, which is sent only once the others are saved.
`ns create` with several settings had the same flaw, and now prints [an ID for all its steps](creation-id-says-saved.md).

The tests are `a_proposal_that_stops_short_prints_the_id_that_stands_for_all_of_it` and `a_creation_that_stops_short_prints_the_id_of_its_last_setting`.
