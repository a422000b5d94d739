# What a leave holds

A leave is the signed policy entries that let a namespace's first entries go. A member fetches it before it passes a gap, and a voter that hears no second one has no other proof.

## The problem

The leave of 0.6.0 was every entry that set a retention, owners or recovery keys, and the highest trim. That was too little, since [an admin may trim a group's log](bugs/admins-trim-stops-majority.md). It was also unbounded: [80,000 settings made 14 MB](bugs/many-retentions-bar-catch-up.md), and a message holds 8 MiB.

## Options

| Option | Verdict |
|---|---|
| Send the whole policy in parts | Complete by construction. But a policy may hold 2,097,152 items, and each would have its signature checked before any gap is passed. Not built |
| Judge the gap by the policy entries that come with its remains | The trim lies behind the gap, after any number of other changes, so this still needs parts. Not built |
| Keep only the latest retention | A floor may rest on a retention that has been lifted. Not built |
| **Keep what bounds the floor, and what proves its signers** | The 80,000 settings become at most five entries. The encoding is that of 0.6.0, whose members can check the result, but for an admin's trim |

For each of the two limits of a retention, a leave keeps the entries that began and ended its tightest span and its latest span, and its present setting. Leaving out the others can only make a limit seem to last longer, so a sound floor is always explained. A source could always leave entries out, so no check is weaker against a faulty one.

Two leaves were first joined by picking from their entries again. A limit whose end had been left out then seemed the tightest, and displaced the real one, so a member that held that end found the floor unexplained. The property test showed it at seed 849. A join now keeps every retention of both.

Another wrong guess was that a grant could be judged by `Policy::entitles`. A grant that gives back a withdrawn role names the withdrawal, which no leave holds, so leaves are judged by rank alone.

## What stays long

Each change of owners is signed by the owners before it, so none can be left out. About 7,500 changes to 32 keys fill a message. Such a leave comes in parts of 4 MiB, and the source gathers it anew for each, since it keeps no state for a catch-up.
The question for a later part needs version 13. Until the stewards have raised that, a member gets only the first part, and needs a second voter to pass that gap.

A backup holds a copy's leave in one frame of 8 MiB. A copy that needs a longer one is marked unusable, as one with no leave is.

## Other messages

The other answers of a catch-up, and the lists of tickets, handovers, generations and floors, were read for their bounds. Each is cut by a count or by bytes before it is sent. A decree's proof is the exception: it holds each change of stewards, so some 2,000 changes by 32 signers would fill a message.
