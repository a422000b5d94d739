# An inviter that regains its rank makes its unused invitations good again

Scripts: none
State: open, and no fix is possible for the invitations that exist

A model that designed [withdrawals](../withdrawals.md) noted it. An invitation holds its issuer, its guest, its namespace, a flag and an expiry. Signatures are deterministic, so one from before the withdrawal has the very bytes of one that the key signs after its return, with the same expiry. That one must count.

| Option | Verdict |
|---|---|
| Void all of a key's invitations once it has been withdrawn | An inviter that returns could never invite again, and members would judge committed entries differently |
| Void those that expire within some time after the withdrawal | An invitation can last any time, so it misses old ones and refuses new ones |
| Sign the policy's size into each invitation | It takes a new kind of invitation, which no released reader decodes. They are signed offline, and one for an app serves many logs. A thief could name any size |

It gives nobody a right that the key could not give again at that moment. A key that has leaked must be revoked, as the manual says. The ignored test is `an_unused_invitation_stays_void_when_its_issuer_regains_its_rank`.

A guest that comes back by a grant has no guest's limits. That is what a grant gives any guest, also with no withdrawal, and the guest cannot bring it about. Keeping the limits would leave no way to lift them.
