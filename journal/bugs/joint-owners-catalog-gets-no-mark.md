# A ban that joint owners signed reached no lot

Scripts: `joint-owners-catalog-gets-no-mark`
State: fixed

A model that tested 0.6.0 found it. Two owners who had to sign together revoked a key in their catalog. `submit` exited 0, and the key went on bidding in the lot that one of them had listed.

Clients know a catalog by its mark, which is a change of policy. An owner that cannot sign alone can list a namespace, but cannot make that change.

A leader no longer says that a namespace of such owners is no catalog. The client then reads its policy, and if that has no mark, looks for an owner's listing of a namespace that this owner created. It stops after 1,000 data entries, so that a ban in a long log does not read all of it.
So such a catalog still needs `app sync` if it has no such listing that early. So does one that passes to a single owner without `--app`, until its next listing or sweep.

It is tested by `a_ban_that_joint_owners_sign_reaches_the_lots_of_their_unmarked_catalog`, its twin in TypeScript, and `only_a_reader_is_told_that_a_namespace_is_no_catalog`. A revocation in a namespace whose owners sign together now reads its policy and those entries.
