# A recovery gives a seller's lot back to the catalog's former owner

Scripts: `recovery-restores-former-overseer`
State: open

A model that read the code of overseers found it, and no release had it. A recovery loses the `SetOverseers` that handed a lot on. The former key then writes there again, even if the plan was given a copy that holds the entry.

A plan does not carry that kind of entry to the owners. No fix was tried. The seller's repeat of it would be a new appointment, and it must not undo a later one. The seller's repeat of its `ns create --app` appoints the catalog's present owners.
