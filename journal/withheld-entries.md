# Withholding a survivor's last writes

**A seed takes a survivor's unsettled batches apart from the log. They land with the owners' `Resume`, which says that its era begins with them.**

## The problem

A member can stop just after it has stored a batch. In one history the others commit that batch, and in another they elect a new leader and give its numbers to other writes. The survivor's bytes are the same in both. Leaving the batch out [lost saved writes](bugs/recovery-omits-last-half-second.md). Putting it in the log gave readers of the second history other entries under saved numbers, and never told them.

## The design

1. A backup notes the batches that its node does not know to be committed, and the stamp of each committee's last committed one.
2. The plan picks one tail for each namespace: the latest that continues the seed. It drops a tail if another backup shows a later commit without it. It checks the signatures, and ends the tail before a deletion or a `Resume`. A creation goes straight into the seed, since entry 1 holds no data.
3. Members keep that record in a row. Catch-up carries it with the floors, and backups carry it into a second recovery.
4. The leader answers a plain `Resume` or `Recover` with `Withheld`. The client signs it again with the order `Since`, which names the last entry that was kept for sure.
5. The leader judges the tail on a copy of the log, and puts it in one batch with that write. Each run keeps its stamp, so deadlines and closing times hold as they did. Followers judge all of it again.

The same record solves two other problems. If a lost change replaced the recovery commitment, it lists the commitments that may take over, and holds the owner-signed changes, which land before the `Resume` or the takeover. So does a lost closing time, if the namespace would be closed without it. If the copy ends inside an atomic batch, `Since` names the entry before that batch.

## Whole changes

A signed change can only be saved whole, so the one that names a recovery key may also make the namespace public or shorten its retention. The first design saved it regardless, which [leaked a log](bugs/shut-resume-makes-private-log-public.md) and [lost writes](bugs/takeover-revives-undone-settings.md).

The record now also has the owners' last word on each lost field, and the lost changes that undo the others. The leader calls a field astray while the saved changes leave it otherwise, and a thaw lands only where none is (`lead/replay.rs`). So an undoing that is missing or refused costs the change that it would undo, and never the log's privacy. A setting that lets strangers in is saved only for a takeover and as the last word, and `--public` only under its own stamp. A shorter retention needs its own stamp or a takeover. The resumption after a takeover puts back what had lapsed.

| Option | Verdict |
|---|---|
| Save no change that sets another field | The latest recovery key could not take over after a plain `ns set --recovery KEY --max-age 30d` |
| Have the plan add the undoings, with no check by the leader | An undoing that expected a number, or follows a change of owners, would be left out in silence |
| Count only the needed field of such an entry | Every client and auditor would have to fold it otherwise, by a `Resume` that comes later |

## Options

| Option | Verdict |
|---|---|
| Put the tail in the seed's log, and mark it in the decree | Moves and backups would carry it for nothing. But a frozen log would show reused numbers before any consent, the decree would list private namespaces, and a second plan would meet two histories with no `Resume` between them |
| Seal the tail in the roster, for `resume` to send | Payloads would stay on every node for ever, past deletions and `--sites`. An owner could also backdate a bid |
| Save it after the `Resume` | The numbers change, and so do the stamps |
| Name the number in the `Resume`'s nonce | Clients of 0.6.0 could go on reading, and would keep wrong entries in silence. With `Since` they are told `outdated`, and only where something was withheld |
| Have clients learn the number from the roster | A recovery key cannot read the policy, so it cannot open the sealed notes |

## What it costs

- A reader that saw a withheld entry is told `diverged` while the namespace is frozen, undoes that entry, and reads it again. Nothing can tell it sooner that the entry will return. After the resumption a root decides only for a reader that ends within the log, so the allowance cannot go. The simulator's judge reads the seeds that nodes are sent, and allows it only between two logs that did not get that entry from the same `Resume`. At first it allowed the numbers of every signed plan, in every later era. In return it demands that a saved write on a survivor's disk has its number in the new era.
- A namespace from which something was withheld needs clients of 0.7.0. Below network version 13 nothing is withheld.
- A resumption takes one more round trip there. A member that serves readers of that namespace has its gateways ask again once.

The network model has the rule as `ResumeNamesFirst`. In 1,500 random restores, 146 runs withheld something, and 132 saw it saved. The judge then found two mistakes in 3,000 more. A running node called its copies complete up to its last commit, though its index lagged, so a saved tail passed for a dead one. And a roster that no backup held passed for one of the first version.

## What is left

- A leader [keeps each tail within one batch](bugs/tail-is-cut-short.md), and the stewards repeat the roster's.
- Nothing is saved again if the copy ends inside a batch. A former recovery key is barred all the same, and the owners' `resume` repeats the change.
- A takeover [cannot land](bugs/takeover-revives-undone-settings.md) if the change that named its key would make the namespace public again.
- A page can end between the tail and its `Resume`. Until the next page, the reader's cursor then gives those entries to the earlier era. Its root still guards it.
