# Taking a role back without a ban

## The problem

The only way to take a right away was a revocation, which is for ever. Nobody could leave a chat room and rejoin it, and no admin could be demoted.

That finality also did much of the work elsewhere. An old grant could not undo a revocation, a sweep could copy one at any time, and a resumption could repeat one twice. A right that comes and goes has none of that for free.

## The design

`Withdraw` ends some roles of some keys at its number. It takes a revocation's path: the same rule of who may sign, the same place in the leader's queue, a section of its own, the same room in a full policy, and the same sealed record in a recovery.
It removes the grants from the key's record, so the check of a bid is unchanged.

Only the chosen options were built. The others were set aside by argument.

| Question | Option | Verdict |
|---|---|---|
| How is an old grant told from a new one? | By its deadline | A proposal's is days away, and a named write's can be anything |
| | By `expect_seq` | It never lands in a busy namespace |
| | A new kind of grant | Its content differs, so the retry of a named grant would be a `conflict` |
| | **A new order, `Since`** | The order is signed, and is no part of the content. No code that reads grants changed |
| Where does its number come from? | The leader's answer | Nobody certifies that. A gateway could name a far number, and keep the grant to undo a later withdrawal |
| | **A certified head** | One more round trip, only for a key that comes back |
| And an old invitation? | A time of signing in each invitation | Older nodes and readers could decode no new invitation, and the rule would rest on issuers' clocks |
| | Void only those that were used | A guest could keep a spare, and an app's invitation is unused in most of its namespaces |
| | **No invitation gives that key the role again** | It comes back by a grant, which any inviter can make |
| What of the grants that the key made? | They fall | It needs no code, but an inviter that left would take all its guests along |
| | A choice, as in a revocation | A revocation with `fall` already does that, before or after |
| | **They stand** | The ended grants of a rank are filed under the withdrawal's number. A check finds the right ones by two look-ups, however often the key has come and gone |
| How is a copy made only once? | By time stamps | Two committees' clocks decide whether a key keeps a right |
| | By what the namespace holds now | A slow sweep of an earlier grant gives the role back |
| | **The copy names its original** | That is a catalog's era and number, or a lost write's hash. Nodes ignore it |
| Which refusal does an old grant get? | `refused` | A certified verdict cannot be reworded, and an older guest could not decode it |
| | **`not_yet: withdrawn`** | Older clients get `not_entitled` |

Withdrawals wait for the network's version 12, and are sent only to clients of version 4. The roster takes none.

## Figures

These are of debug builds, in one run on a 32-core host with a load average near 190, so only the ratios mean much. Each is a call's median time on five nodes, of 15 calls with one key and of 3 with 16,384.

| Milliseconds | A first grant | A withdrawal | A grant that gives the role back |
|---|--:|--:|--:|
| Rust | 3, 74 | 3, 93 | 8, 109 |
| Python | 7, 227 | 7, 292 | 17, 259 |
| TypeScript | 12, 748 | 13, 758 | 29, 1,341 |

Giving back takes three round trips and two signings. In `policy_speed` a withdrawal took the accept function 1.7 µs among 10 keys and 2.4 µs among 4,000,000, and a revocation 1.3 and 2.0.

With the rule against old grants left out, 9 of 100 storms and 10 of 60 restores fail.

## Wrong guesses

- **That any key may leave by default.** One bidder could then end every older reader of an auction for good, which [batches](batches.md) had already ruled out. Keys below an admin now need the setting `withdrawals`.
- **That a write with a void invitation should fail.** A guest's page sends its invitation after each reload, so a new grant did not let it back in. The invitation is now passed over.
- **That a former admin is like any other key.** Its grants still stand, so an inviter could have granted it a role, and then revoked it with `fall` to topple them. A fall now has to outrank the key's former rank.
- **That a sweep should always give what its caller asked for.** `app grant` raced `app withdraw`, read a catalog that had both, and gave the role after the withdrawal's copy, in 12 tries of 40. A sweep now goes by the catalog alone.
  For the same reason each `app withdraw` is a new entry. Taking the role from whichever namespace still had it could have undone a later grant.

## Limits

- A key that regains its rank makes its own unused invitations [good again](bugs/regained-rank-revives-invitations.md), until they expire.
- A key that comes back by a grant no longer has a guest's limits.
- A resumption repeats a withdrawal as the owner, and [marks one that no owner signed](bugs/lost-leave-counts-for-app.md). A grant that followed a lost withdrawal is lost too, like any other.
- If a recovery of a catalog loses only a grant that undid a withdrawal, the namespaces keep the role, as they do after any lost grant. A new `app withdraw` takes it.
- Each new namespace of an app gets all its past withdrawals, since they keep old invitations out. As with bans, that is an item of its policy for each key.
