# A seat makes a peer, and the roster only says where

## The problem
In 0.2.0 a node talked only to the nodes in its copy of the roster, and it could extend that copy only by a read that a majority certifies.
B was away while D joined and took a seat. A died and B returned. B refused D until it had read the roster, and the roster's committee needed B to hear D.
With D leading the roster, B stayed shut out though nobody had died. The simulator never met this, because all its nodes were founders.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Let any key connect | Every message's checks would then face the whole internet. |
| Read the roster from the `join` URLs | That read needs the same majority. |
| Keep a certified page of the roster, and show it | Certificates of entries are not stored, and the page grows with the absence. |
| Show the operator's signed listing | The operator may be new too, and data from 0.2.0 holds only the folded listings. |
| **Show the chain of handovers, or get a listed peer's word** | Chosen. Handovers are stored, and prove themselves from the network ID. |

## Three ways to learn of a newcomer
Each has a script in `crates/sim/tests/traps/newcomers.rs`.

1. A node that is hung up on connects once more and shows a chain that seats it. This works when the two are the only ones alive.
2. A joint charter is in force before it is certified. If the newcomer has the longest log it must lead, and it has no proof. The receiver then asks the committee's
   members about its key. A majority of the old charter is needed anyway, so one that knows is alive.
3. A gateway with no seat is never dialled by the roster's new leader. It learns the charter from the old members, and asks for the address.

A listed peer's word can make any key a peer. That gives away nothing, since the same peer could pass that key's messages off as its own. Such peers are kept apart from
the listings, so that a false disk ID cannot start a repair. There are at most 64, they lapse after two reviews, and a listing that says "retired" overrules them.

## Long absences
An introduction carries at most 64 KiB of handovers. The receiver answers with how far it has come, and [the next introduction goes on from there](bugs/strangers-get-no-answer.md).
