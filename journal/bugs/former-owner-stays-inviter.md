# An app's former owner kept its roles and its recovery key

Scripts: `former-owner-stays-inviter`
State: fixed

A model that tested 0.6.0 found it. After `ns rotate --app` or `ns recover --app`, the former owner still read, wrote and granted in private lots. Its first `invite --app` had made it an inviter of each, and nothing took that back. A rotation also left its recovery key.

An owner's roles in the app now end with its ownership. A handover withdraws them from each lot and the catalog, and any sweep withdraws what an earlier one left. A rotation that removes an owner clears the recovery keys, unless it has `--keep-recovery`.

It is tested by `a_handover_leaves_the_former_owner_no_role_and_no_recovery_key` and `a_rotation_that_is_repeated_to_its_end_leaves_a_former_owner_nothing`. A lot in which the former owner had a role gets two more entries, one of them a withdrawal, which clients before 0.6.0 cannot read. `second-takeover-leaves-lots` needs the new flag.
