# A fifth issuer's grant is saved, and records nothing

Scripts: none
State: open

A model that read the docs against the promises found it. A key holds a role from at most four issuers. If the owner grants it too and those four then fall, the key has no right.

Two cures were weighed, and neither was built. A leader could refuse such a grant, but a guest with four desks' invitations would then keep the owner's whole list out. Recording it as a right would change `may_revoke` and `is_first_use` for committed entries.

The next try is to keep such grants apart, as `Keys::freed` does, and let them count only for reading and writing. That judges every committed entry alike, but needs a gate on the committee's version.

The ignored test is `a_fifth_issuers_grant_outlasts_the_other_four`.
