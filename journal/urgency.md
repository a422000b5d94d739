# Urgency comes from rights, and only the leader knows them

> The gateway's window, past which these changes are let, has since been replaced by [credit](credit.md).

## The problem
In 0.2.0 every queue let a write pass if it had the shape of a revocation, and no quota applied to any change but a grant. Three things came of that on real nodes:

- A key with no rights sent lists of 16,384 keys. They skipped the gateway's window and pipe, stalled a node for 9 s and caused 47 elections.
- A blocked app with a ticket for 1 MiB stored revocations of strangers without limit.
- An admin's `CloseAt` had the wrong shape, waited behind the last rush of bids, and was refused because the lot had closed meanwhile.

## Who is urgent
The leader judges a change when it arrives, with the accept function at the tip. That also rules out replays: anybody can copy an owner's signed revocation, but a copy is a duplicate.
There are two lanes, since with one a leaked admin key could fill it and put off its own revocation. An inviter's grants are in neither, or they could starve the bids.
Anybody can own a namespace, so rights order writes only within one. A queue of bulk that holds an urgent write gets a turn for that write alone.

A gateway has no policy. These options were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Gateways fetch and follow policies | A policy can have two million keys, and any of 1,200 nodes is a gateway. |
| Trust a key once the leader has saved one of its changes | The first revocation is the one that matters. |
| A window for each signer | Keys are free, so it bounds nothing. |
| **A small allowance for each connection** | Chosen. It gives a stranger what a write to another namespace would, and the leader's answer bars the key. |

The price: a long revocation waits in the window like large data while others hold the node's 1 MiB for such lists.

Letting every rightful change overtake would have reordered a caller that writes "sold" and then `Close` without waiting. A short queue goes in one batch, with one time stamp, so there a setting keeps its place.

## What is free
A revocation of granted keys is bounded by the grants, which were paid for. But an open namespace's spammer, and a guest who has not used its invitation yet, are in no table, and
their revocation must work on a full disk too. A rate would be unbounded over time, and a count from the start of a block would be state that members do not share.
So the allowance is for a run of such changes in the log: every member derives it, and a namespace that takes no data cannot renew it.

A wrong guess: revocations first counted toward the policy's limit. The simulator's script then showed that revoking everybody in a full policy used up the room kept for settings.

## Measured
One run each, of a debug build on a busy host. Beside a stranger's flood of long revocations, the owner's revocation had a median of 4 ms, against 5 ms beside as much data, and there was no election.
An extension sent 499 ms before the end, into a rush of 192,000 bids, was saved after 110 ms. The blocked app stored none of its lists.
