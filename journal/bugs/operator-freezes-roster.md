# One inviter, or plain trims, used up a policy for everybody

Scripts: `operator-freezes-roster`, `inviter-locks-out-owner`, `trims-run-out`
State: fixed

Models that tested rights and storage found it. An inviter granted and revoked one guest until the policy and its reserve were full, which took two seconds. The owners could then never trim, rotate or recover, and on the roster no node could be added.
A queue that was trimmed 2.2 million times got there by itself.

There was one limit and one reserve for all signers, and trims and recoveries counted against them.

Each entry now counts against its payer. Once the common pool is full, the owners and the admins each have room that no lower rank can touch, and every admin or inviter has a small allowance, so an honest operator can still add nodes.
A recovery and a trim that drops data count for nothing. A data entry pays for at most two trims, and a trim that drops nothing has no part in the reserve. The free settings of an app that is over its quota are split by rank in the same way.
Signatures, owners and sites now count as items, since an entry with 32 signatures is far larger than one with a single one.

Only leaders use these counts, and a policy is counted anew whenever it is loaded. So a namespace that was locked under 0.3.0 works again.

The cost is a larger bound: a policy can reach twice the pool and four reserves. Trims that drop data are not bounded at all, and a revocation of granted keys is free however many owners sign it.
Sixteen inviters together can use up their rank's allowances.

The tests are in `crates/log/tests/log/cost.rs`. One older test signed its changes with a stranger's key, which did not matter then. It now signs as the owner.
