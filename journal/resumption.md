# What a resumption repeats

**Before a namespace opens, its log says all that its copies were known to have taken away.**

## The problem

A recovery keeps one copy of each namespace. The plan put the revocations and changes of owners of the other copies in the roster, and `resume` repeated them. Three scripts showed what that left out:

- [A deletion](bugs/resume-undoes-a-full-survivors-deletion.md) that the last survivor had carried out was lost, and the namespace took writes again.
- [A trim](bugs/lost-trim-bars-export.md) behind a bad byte left a floor that the log did not explain, so no export verified.
- [An inviter's ban](bugs/bad-bid-hides-inviters-ban.md) was dropped in silence, since the bid that made the guest its own was damaged.

## The design

Both new kinds travel as the revocations do, as sealed writes in the roster. There is no new record, plans keep their format, and earlier clients pass over what they do not know. `Resumption` in `crates/log` turns them into steps for the Rust and Python clients, the command line, the proxy and the simulator's owners. `resumption.ts` is its twin.

The steps are a shut `Resume`, the trim, the settings that keep strangers out, a change of owners, the revocations, the deletion, and the open `Resume`. After a deletion that last step is refused as `deleted`. So the answer is the same on the first try, on a repeat, and where the recovery kept the deletion, and no caller hears `saved` of a namespace that is gone.

A shut resumption repeats only the two settings that matter while it stays shut: an end of public reading, and a new recovery commitment.

Creating a namespace again under `accept_era` takes the same steps. It used to send a bare open `Resume`, which passed over the bans of a namespace whose seed had only its creation.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Where does the floor come from? | The plan, which the stewards sign | A node's word for a floor is not certified. A lying node could have had the owner trim everything |
| Is every lost trim repeated? | No, only the floor that the seed starts from | An application writes a snapshot and then trims below it, as a group's log does. If both are lost and the old entries are not, repeating the trim would drop the only state that is left |
| For how long does that floor count? | In the era of its plan | A later recovery may start from an older backup that has those entries. Its plan names its own floor |
| For how long does a deletion count? | Until a later era opens the namespace or takes data | It would drop writes that its signers never saw |
| Is a deletion repeated that is not known to be committed? | No, the owners decide | A deposed leader's log can hold a deletion that was later refused. A needless revocation costs one key, and a needless deletion costs the namespace |
| Does a deletion in a leave count? | Only if the node has dropped every entry, and no copy of that era has another entry under its number | A leave can end in the leader's uncommitted entries |

The first version repeated no setting, and [a private namespace came back public](bugs/resume-makes-private-lot-public.md). The second only printed a lost close or recovery commitment, and ignored the other settings. A deletion that 0.5.0 or earlier signed after a recovery names era 0, so it lapses at that earlier recovery's opening. That errs toward keeping data.

## Every kind of change

Each round of testing found a kind that the list lacked, most lately [a close](bugs/resume-reopens-closed-auction.md) and [a recovery commitment](bugs/resume-revives-replaced-recovery-key.md). So `Loss` in `crates/log` now matches every kind and setting with no wildcard. A change lapses, is repeated, or may close the namespace. The plan records the last word on each field with its stamp. A change that no backup proves travels as data, which earlier clients pass over.

| How do owners decide? | Verdict |
|---|---|
| A second plain `resume` opens the namespace | `resume` is safe to repeat, so a retry would decide for them |
| A flag on `resume` | It needs a spelling in five interfaces, and the log would not show that anybody chose |
| They make the change again, or another that overrules it, while the namespace is shut | Chosen. The steps still follow from the log alone |

Repeating a lost retention can drop data, and so can not repeating a lost lifting of one. The last committed word is what the owners asked for in both cases. But a retention that keeps less [lapses](bugs/second-resume-revives-lapsed-retention.md) once the namespace has opened without it. A setting that is not known to be committed waits for them, unless it only keeps strangers out.
