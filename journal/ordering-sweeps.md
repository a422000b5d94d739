# Ordering an app's sweeps

## The problem

No node reads a catalog, so clients copy its rights into each lot. They read, decide and write, and in 0.6.0 nothing ordered them.
A paused sweep wrote a former recovery key back into up to 900 of 1,000 lots, a creation added an owner who had just been removed, and a late withdrawal undid a later grant. Each earlier round had added a special case for one such race.

## The design

1. **A plan follows from a lot and a catalog that were read in that order.** `Rights::missing` and `Rights::handing_over` are pure functions of the two. An older reading of the catalog may only decide that nothing is missing, so a sweep of settled lots asks nothing more.
2. **A write names its reading of the lot,** in its nonce. The leader declines it after the owners' later change of owners, recovery keys or app, or a withdrawal by their sweep or handover. Bans name none, and grants already name the last withdrawal.
3. **A later sweep always leaves such an entry,** even where the lot looks right. Each lot gets each withdrawal. It gets a named copy of the catalog's last change of recovery keys, once there has been an earlier one. A rotation writes the owners of a lot that has only had its creator.
4. **After its writes, a sweep looks at the catalog again,** and plans again if that has since changed its owners, its recovery keys, or a key that the writes named.

So if the catalog changes after a plan was made, the change's own sweep reaches the lot after that plan's reading. Either the planned write has landed and is corrected, or it never lands.

Rule 2 is a leader's rule on a field that exists, so it needs no version, and no stored entry is judged by it. A leader of 0.6.0 ignores it. There rule 4 mends roles and recovery keys, unless the sweep is killed first.
The same rule orders a client's added `close_at` after the setting that it read.

| Option | Verdict |
|---|---|
| Only rule 4 | A stale key counts for a moment, and for good if the sweep is killed |
| Each write expects its number | It needs no new rule, but a lot that takes bids would starve it. New lots, which are quiet, use this |
| Each copy names the catalog's entry, and the lot keeps the highest | A lot that two apps list has two sets of numbers, an owner can plant a high one, and the closing time would need a second mechanism |
| Any later policy entry outdates a reading | A guest's first bid is one, so guests could starve a withdrawal |
| A new kind of order or entry | It would end the readers of 0.6.0 |

These were reasoned about, and not built.

## The catalog's mark

A catalog sets its `App` to its own ID, which nodes have always read as "no app". It does so after its first listing, or at a sweep that finds a listing. A plain ban, withdrawal or change of recovery keys then looks for the mark, and runs `app sync`.

Reading the policy after each revocation would cost a lot with a million bidders tens of megabytes. So the client first sends a write that can never land, and the leader answers whether the namespace is no catalog. Any other answer, such as that of 0.6.0, makes it read the policy.
That answer is not certified. A lying gateway can therefore spare a plain change its sweep, as in 0.6.0, and the commands under `app` do not depend on it.
An owner that cannot sign alone cannot set the mark. So the leader gives that answer only where each owner signs alone, and elsewhere the client looks for a listing.

## Handovers

No role can be withdrawn from an owner, and only an admin can leave any namespace. So an owner that holds a role makes itself an admin, hands the lot over and leaves. If it is stopped in between, its repeat or the new owner's next sweep finishes that.
Not copying the owner's own `inviter` role would have saved those two entries, but owners who go on to sign together need it.

## Wrong guesses

The seeded properties hold one request of a command while others run, two deep, and then compare each lot with a plain fold of the catalog. They found two faults in the first version.

- A rotation took the roles of a key that an overlapping rotation had added to the lots, but not yet to the catalog. The catalog never saw that key leave, so the lots lacked its role.
- A rotation took another's last entry for its own, since both had the same name, and so skipped its second round. A key that stays an owner now uses no name in the catalog.

## Cost

These are the medians of three alternating runs of the command line, for 1,000 lots on three local nodes and four cores of a busy host. The build of 0.7.0 had no link-time optimisation.

| Command | 0.6.0 | 0.7.0 |
|---|---|---|
| `ns create - --app` | 0.20 s | 0.18 s |
| `app sync`, with nothing to do | 0.18 s | 0.25 s |
| `app grant` | 0.29 s | 0.35 s |
| `app revoke` | 0.27 s | 0.39 s |
| `app withdraw` | 0.42 s | 0.59 s |
| `ns rotate --app`, after `invite --app` | 0.57 s | 1.08 s |
| A plain `revoke` in one lot | 9 ms | 17 ms |

A lot that needs a write waits for two more round trips, which the lots share. A plain revocation anywhere returns one round trip later, though it lands as early as before.

## Limits

- Only an owner's sweep holds back another. A catalog's owner that is a mere admin of a lot relies on rule 4.
- A catalog of 0.6.0 that holds no role is not known as one until its next listing or sweep.
- A sweep does not go on into the lots of a catalog that it lists.
