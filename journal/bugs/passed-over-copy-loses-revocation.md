# A revocation in a copy that a recovery passes over is not in force

Scripts: `passed-over-copy-loses-revocation`
State: open

A model that listed the known faults found it. A first recovery lost a revocation, and the owner resumed the namespace. A second recovery was also given a backup that held the revocation. After the next `ns resume`, the revoked key's bid was saved.

A plan keeps the copy that was resumed last, and took no change of rights from another history.

| Carry the revocations | Verdict |
|---|---|
| As the seed's last entries | Their deadlines have passed |
| Beside the namespace, on its members | Every catch-up, backup and later seed would have to carry them |
| **In the roster, before the decree** | Chosen |

A resumption that opens a namespace now reads the roster, and first repeats those whose signers have the right. The roster is public, so each is encrypted under the hash of the namespace's signed creation. The test is `a_revocation_in_a_copy_that_is_left_out_is_repeated_before_the_namespace_opens`. The cost is that opening needs the roster's committee.

That mends the command line, the proxy, Rust and Python, and the script passes. **TypeScript's `resume` does not repeat them yet.** Nor does a plan carry the roster's own revocations, or a lost change of owners.
