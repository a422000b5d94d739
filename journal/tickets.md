# Tickets are checked by one node, and limits are for one node

## The problem
Anybody can make a key, so with no gate anybody can fill every disk. Yet whether a write is accepted may depend only on its namespace's log, and no write may wait for the roster.

## Options
1. **The ticket goes in the first entry.** Every member would have it for ever. But the namespace's ID would no longer follow from owner and name, or else the write's
   format would change, and followers would have to agree on who is an operator. Not built.
2. **A count for the whole network.** It needs a shared counter on the path of every write. Not built.
3. **The client shows the ticket to its node, which shows it to the leader, and each member counts its own disk.** Built. What an operator fears is a full disk,
   and this limit is stated in just those terms.

## Details that mattered
- The app is the key that signed entry 1, not the first owner. Otherwise anybody could name a victim as a co-owner and spend its quota.
- A gateway checks the ticket, but leaves "no ticket" to the leader, so that repeating a saved creation still gives its number after the ticket has expired.
- Counts go into the same index update as their entries, so replay after a crash neither loses nor repeats them.
- The leader adds what it has let through but not yet committed. Otherwise a bulk creation would overshoot by all the batches in flight.
- Writes come in runs of one namespace, so the last app is remembered, and an ordinary write costs a comparison of keys.

## What it lacks
Counts never fall, since the store does not say whose bytes a trim has freed. Catch-up does not carry tickets, so a new member limits an app only once it has seen one.
A block holds only where the operator's node leads: a follower that refused batches would stop the app's neighbours too.
