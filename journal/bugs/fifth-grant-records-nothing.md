# A fifth issuer's grant was saved, and recorded nothing

Scripts: none
State: fixed

A model that read the docs against the promises found it. A key held a role from at most four issuers. If the owner granted it too and those four then fell, the key had no right.

Four more grants of `Writer` or `Reader` are now kept apart, and count only for writing and reading. That turns only "not yet" into "accepted", so every committed batch is judged as before. A leader answers `over_quota` to any grant that would still be dropped.

Refusing every fifth grant would have let a guest with four invitations keep the owner's list out. Recording it as any other would have changed `may_revoke` and `is_first_use` for committed entries.

A fifth invitation still records nothing, so its guest shows it again. An auditor of 0.5.0 rejects a write that only a spare allows.

The tests are `a_fifth_issuers_grant_outlasts_the_other_four` and `a_grant_that_a_leader_has_room_for_outlasts_the_other_issuers`.
