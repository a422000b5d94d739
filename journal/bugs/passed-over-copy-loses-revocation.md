# A revocation in a copy that a recovery passes over is not in force

Scripts: `passed-over-copy-loses-revocation`, `passed-over-roster-loses-removal`
State: fixed

A model that listed the known faults found it. A first recovery lost a revocation, and the owner resumed the namespace. A second recovery was also given a backup that held the revocation. After the next `ns resume`, the revoked key's bid was saved.

A plan keeps the copy that was resumed last, and took no change of rights from another history.

| Carry the revocations | Verdict |
|---|---|
| As the seed's last entries | Their deadlines have passed |
| Beside the namespace, on its members | Every catch-up, backup and later seed would have to carry them |
| **In the roster, before the decree** | Chosen |

A resumption that opens a namespace now reads the roster, and first repeats them. The roster is public, so each is encrypted under the hash of the namespace's signed creation. The test is `a_revocation_in_a_copy_that_is_left_out_is_repeated_before_the_namespace_opens`. Opening needs the roster's committee only if the roster holds any, which the decree says by its deadline.

Every client does that. A change of owners is carried and repeated too, and the namespace then stays shut until the new owners resume it. Nothing makes a former owner use such a client, and a lost takeover is for its heirs to repeat. The test is `test_resuming_repeats_the_changes_of_rights_in_a_copy_that_is_left_out`.

The stewards repeat the roster's own revocations in the plan, which shows them and seats no node that they retire. `passed-over-roster-loses-removal` and the test's last step failed without that.
