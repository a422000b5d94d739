# A recovery gives a seller's lot back to the catalog's former owner

Scripts: `recovery-restores-former-overseer`
State: fixed

A model that read the code of overseers found it, and no release had it. A recovery loses the `SetOverseers` that handed a lot on. The former key then writes there again, even if the plan was given a copy that holds the entry.

A plan carried only revocations and changes of owners to the owners. It now carries this kind too. Each client's `resume` works out whom the appointment would have reached, and appoints them before the lot opens.

The roster keeps lost writes for good, so a repeat must not undo a later change. Skipping overseers whom the log has had was not enough: an old chain then hid a newer loss. A lost change now also yields to any appointment since the recovery, unless that names its signer.

The repeat is the seller's own appointment. So it costs an entry, and no longer falls if the seller later fells the former key's grants.

The script failed before the fix. The tests are `a_lost_handing_on_is_repeated_once`, its three neighbours, and `test_resuming_repeats_a_lost_handing_on_once` for all three clients.
