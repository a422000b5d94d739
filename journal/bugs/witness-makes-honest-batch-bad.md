# A member rejected an honest batch after a catch-up

Scripts: `witness-makes-honest-batch-bad`, `witness-stops-lagging-member`
State: fixed

The simulator found it, in seeds 5157631 and 3009067. Models that tested the record of clients' requests and the core then showed it on real processes.
A member logged that it had rejected a batch, which pages an operator. If it was killed just then, its next start stopped, since it might have acknowledged that batch.

The member took an offer from a deposed leader. Its witness was in a later term, and gave it that term's entries. The deposed leader's uncommitted tail was then judged against a history that it was no part of.
Such a tail already waited if it was of an earlier term than the member's, but this member had heard of no later term.

The term now plays no part. A batch that fails in a tail which catch-up has overtaken waits until the overtaken batch is committed, or a quorum of pre-votes backs the log. A leader that has the same tail shows nothing, since it may be deposed.
Having the witness tell its term would not do: later entries also come from a source that is deposed in mid-copy, or through a child's catch-up.

`a_member_that_catches_up_past_a_deposed_leader_finds_no_fault_with_its_batches` fails without the rule. The model has no namespaces, so no tail can be overtaken in it, and it is unchanged.
The cost is that a truly bad batch in such a tail is rejected a little later.
