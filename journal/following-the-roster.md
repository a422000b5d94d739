# Nodes pass on the roster's size, and read it only when behind

## The problem
Every node needs the roster: it is the list of who may talk as a peer, and the last record of where a committee has gone. With 1,200 nodes,
whatever each one does to keep up is multiplied by 1,200 and lands on one committee. And the roster must be on no write's path.

## Options
1. **A standing follow**, as any client would hold, through the node's own gateway. Built first, since it is the least code.
   The simulator demands that an idle network stops flushing, and this failed it twice:
   - in 978 of 1,000 seeds the roster did not exist, and every poll for it cost a batch;
   - with the roster created, 6 of 1,000 still failed. In the one that was traced to its cause, a late ping made a gateway doubt
     the roster's leader and ask again, and each new follow costs a batch.

   By the liveness rules it would also have cost the leader a ping from every node each 5 s, and each 75 ms for 2 s after every entry. That was not measured.
2. **A hint, then one read.** The members of the roster's committee see it grow as they apply. A node that has read tells its neighbours
   the new size. The question that a review asks anyway carries the size too, which repairs a lost hint, and every node asks two fixed
   strangers, which reaches nodes with no seat. Built: 0 of 2,000 seeds failed.
3. **Pass the pages themselves** from neighbour to neighbour. It would spare the leader the reads, but a node that missed one still needs
   option 2. Not built.

## The choice
The second. A hint is never trusted: it is good for one read, and the read is the client's own code, certificates and all. A node rests 1 to 2 ms for each node
in the network between reads, so the leader sees at most about 700 a second at any size, and a burst of entries shares them.

## What is posted
A leader posts its committee's handovers once a change is complete, and a split's birth. A namespace's own committee is left out until it first
moves: there may be millions, and its parent's members can answer for it. The fold records what is posted, so a new leader posts only what is missing.

## Retired nodes
Dropping a retired node from the address book at once strands any committee in which retired nodes are a majority, which removing an operator can cause.
So it stays a peer while any known charter seats it, and for two reviews more so that it hears of its removal. The script
`retired_nodes_stay_peers_while_a_committee_needs_them` stalls without that rule. The price: a removed operator's nodes can talk until their seats have moved.

## A node that knows nobody
A new node, or a wiped one whose founders have all gone, has no peer to ask, and a peer that does not know it will not answer. It reads the roster
as an outside client from the `join` URLs and hands the entries to the core. That keeps the peer port closed to strangers, with no second protocol on it.

## Not done
The roster only grows, by one entry for each move, and a new node reads all of it. Each operator has [an allowance](bugs/operator-floods-roster.md).
