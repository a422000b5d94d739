# A chain of handovers that no message holds

## The problem

Each move adds two handovers to a committee's chain, and the chain went whole: to clients, to gateways, in admissions and offers, and in every record of a new charter.
A test chain of 20,001 handovers is over the 8 MiB that a message may have. With five members a move should add about 1.6 KB, counted from the encoding,
so about 5,000 moves would have left a committee that nobody new could verify or join.

## Options

| Option | Verdict |
|---|---|
| Raise the limit | Moves the wall, and released peers keep the old one |
| Let a committee certify a short cut | It would take the founding members' signatures, and they are gone. Trusting a later charter is a second root of trust |
| Send every part at once | A link's queue holds 32 MiB, so this only moves the wall too |
| Ask by position in the chain | A holder does not know its position: it may have followed the parent far past the child's birth |
| **Send the end, and let the receiver ask from the latest charter that it knows** | Chosen. The sender keeps no state, and most receivers lack only the end |

Up to 4 MiB nothing changes, so 0.1.0 sees no difference. The new messages go only to a peer that has sent an end, which a peer of 0.1.0 never does.
Between 4 and 8 MiB a client of 0.1.0 used to work and now does not, unless it has kept the earlier handovers. The margin is for a record, which shares a batch with writes.

- A record in the log holds only the end too. So a newcomer starts no catch-up until it has the whole chain.
- A client asks for each part under a new tag. Under the old one, a second answer to the first question could pass for a lie.
- A liar cannot keep a client asking: each part must bring a valid new handover, or it is the last.

## What is tested

The directory's test uses a real chain of over 8 MiB. Whole nodes run with the limit shrunk to 0 or 2 KiB, in a script and in random seeds, but their records keep the real limit.
No network has made thousands of real moves.
