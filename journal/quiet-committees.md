# What a lone write costs afterwards

The figures here were measured on commit `786e8e4e`.

## The problem

In `tidewell.toml` a bid took 13 s at the median, and the nodes outside the auction took 18 of 23 cores. They served only 500 writes a second.
After each one, four followers pinged their leader every 75 ms for 2 s, though nobody was waiting for it any more.

## What is kept

- **A follower watches closely only until its batch is committed.** The leader already sends that notice, after 5 ms, or after 60 in a steady stream. So a busy leader is watched as before.
- **The silence before a ping doubles with each answer,** until the next request or batch. A slow leader that is alive used to be pinged hardest when it had the least time.

| Pings in 2 s, in the simulator | Neither | Doubling alone | Both |
|---|--:|--:|--:|
| After a lone write to five members | 100 | 16 | **0** |

On real nodes, 50 of them took 21 lone writes a second for 14 s, which is Tidewell's rate for each node. Each build ran once, optimised without LTO, on a host so busy that only the counts mean much. They include the idle network's own traffic.

| For each write | Before | After | Floor |
|---|--:|--:|--:|
| Socket writes between nodes | 172 | **43** | 22 |
| Turns of the core | 227 | **80** | |
| Flushes of journals | 8.2 | 8.3 | 5 |
| Cores in all | 1.56 | 0.93 | |

The floor is the request and its receipt, and for each follower a batch, a notice, their answers and the certificate that it stores.

**The price** falls on a committee with fewer than about 16 writes a second, whose leader freezes between two of them. Its followers now ping only when a waiting gateway asks. By the timers that takes 500 to 625 ms, as it always did after 2 s of rest, where it took 325 to 375.
A killed leader's closed connections still count at once.

**A wrong guess.** I took the pings for pure waste, but they also measured the round trip. Without them a leader's first stall passed for distance, and stretched its time-out fourfold. A script caught that, because it passed without its rule. A leader's first watch now runs until a ping is answered.

## Tidewell is still not met

With 1,200 nodes and 100,000 namespaces, on 32 cores without IFMA, nodes and load together took 25.4 cores without the two rules and 23.8 with them. That host gave no workload more than about 26. Both runs were cut off before they reported their waits.
The second also had rounds of writes that followed lateness.

## Not kept, and what is left

- **Later checkpoints.** A node with two writes a second makes a checkpoint every 5 s, which takes four flushes or more: about 1,000 a second in Tidewell, of the 12,000 that one host's disk gives.
  "Let a few writes wait 30 s for their checkpoint" puts them off. It was taken back unmeasured, because scripts of power cuts wait 6 s for a checkpoint, and one stopped showing its rule. The wait must become a tuning that scripts pin. It also gained nothing with tickets, whose rows no replay restores.
- **The flush that notes a commit** is three of a lone write's eight. It [bounds what a lone survivor leaves in doubt](bugs/killed-survivor-loses-last-batches.md), so it stays.
- **Timers.** A follower wakes for the certificate, the index's update, the namespace's sleep, and two deadlines that have been met meanwhile.
