# A thousand gateways send through hubs

## The problem

With 1,200 gateways each has 33 bids a second, and 67 in a spike. A pace of 2 ms gathers nothing at such a rate.
On 15 machines of 8 cores in three sites, a steady 40,000 bids a second gave readers a p99 of 3,175 ms. The same 1,200 nodes with the clients on only 75 of them gave 86 in their calm seconds.
[The trace](trace.md) put the waits at the members: `node_link` was 8 ms at the median and 131 to 262 at the p99, and half of the segments that a member sent were bare acknowledgements.

### The roofline

A site's only follower takes a third of the bids: 13,300 a second, and 26,700 in the spike. A virtual machine's link is full at 50,000 to 100,000 packets a second, in and out together.

| For each bid, at the member | Packets | Socket calls | In the spike, packets a second |
|---|--:|--:|--:|
| Each gateway by itself, over TCP | about 4, measured | 2 | 107,000 |
| The same with no acknowledgement at all | 2 | 2 | 53,000 |
| Nine senders, each every 2 ms, and receipts every 4 ms | 0.5 | 0.25 | 14,000 |

So neither more threads at the member nor a leaner transport can fit the spike: only fewer messages can. At a gateway the floor is two wake-ups, two reads and two writes for a bid, whichever way it goes on.

## The options

| | For | Against |
|---|---|---|
| Clients move to a few gateways | It took 1,200 nodes from 24 cores to 13 in `786e8e4e` | It moved only idle writers that have several URLs, and no browser that follows. [A later design](steering.md) moves those too, and what follows now serves the clients that stay |
| **A longer pace.** A member that is offered over 12,000 bundles a second asks for the least pace that keeps within that | 140 lines, and no new party | Each bid waits up to 14 ms more, and 30 in the spike |
| A gateway is a client of its hub | The gateway's retries, and the simulator, would cover it | The hub reads the writes. Any node of the roster could then get private bids by claiming to be near. A hub of the same operator would gather only about six gateways, on other machines |
| **Sealed parcels through a hub** | No promise changes, and the core knows nothing of it | A small transport of its own, which the simulator does not run |

The longer pace was built first, and [its patch](hubs-longer-pace.patch) applies to `d0c25e8b`. It counts each gateway's offered requests, and finds by bisection the pace *P* at which the sum of 1/√(gap² + *P*²) meets the bound.
On the 15 machines, with a bound of 8,000, writers had a median of 173 ms and a p99 of 748, against 405 and 5,209 without it. That is one run each, in which other tenants took 26 of 120 cores.
The busy members still had 33,000 packets a second. With hubs and a bound of 4,000 as well, the median was 187 against 128 for hubs alone, so it is not kept.

## The design

The member chooses, since it sees who sends, from which address, and how much. With over 32 gateways and 3,200 bundles a second, it makes one of every 49 a hub, on the same host where at least four share one, and otherwise in the same site.
A hub already has a link to the member, and each leaf dials one link more.

Only bundles of requests and receipts under 4 KiB go through a hub. Each is numbered, sealed with AES-GCM under a key that crossed the link's own connection, and kept until the other end confirms it.
**Whatever goes on the link's own connection is preceded by all unconfirmed parcels.** That one rule keeps the link's order. It also heals a frozen hub with no detector of its own: a gateway that waits pings its member, and the ping takes the parcels along.

A parcel over 8 KiB is dropped, since a peer could otherwise have a link keep 256 early ones of 8 MiB. That was found while the `parcels` fuzz target was written, which then ran 1.3 million scripts with no fault.

A hub runs no turn of its core. It reads its leaves on a tick of 2 ms, and passes on what it has read in one write.

## What it gains

`workloads/many-gateways.toml` shows the stall on one host: 400 gateways, two followers, and links of 20,000 packets a second, not counting acknowledgements. These ran in turn for 8 s on 32 quiet cores without IFMA, in `fe4a512a` and with hubs added.

| | Readers' median, ms | p99 | The busiest follower's packets a second | Nodes' cores |
|---|---|---|---|---|
| No hubs | 55, 77, 977 | 2,415, 2,298, 3,650 | 14,900 to 19,600 | 10.6 to 11.1 |
| Hubs | 11, 11, 12 | **29, 31, 30** | 9,500 to 9,700 | 14.0 to 14.5 |
| No limit on links, 30,000/s, no hubs | 8.2, 8.4, 8.8 | 28, 39, 66 | | 14.5 to 15.7 |
| The same with hubs | 9.3, 10.1, 9.3 | 83, 40, 24 | | 15.9 to 17.0 |

**Where packets are free, hubs cost 1 ms and 6% more processor time.** A member's busiest thread has 42% of a core in place of 47% at most, since each leaf's message is still decoded and answered by itself.

On the 15 machines the packets on the members' machines halved. With the other changes of that day, 1,200 gateways and the spike gave readers a median of 75 ms and a p99 of 180, in one run with no fault. Hubs alone still let the spike build 2 s, in a run in which other tenants took 15 cores.

## Wrong guesses

- **"A parcel that is sent again and overtakes its copy shows a late hub."** It mostly shows a late member, which reads its sockets in any order. On the machines 30 to 150 leaves a second left their hubs, just when the member could least bear it.
  Now a hub is left only if its link closes, if it brings the member nothing at all for 150 ms while a parcel is missed, or if the copy has not come after 2 s.
- **"More threads will carry it."** A member with 300 gateways did go wide. Each of its threads then waited two or three times as long for a processor as it ran.

## What a leaf costs

A leaf takes 260 to 600 µs for a bid, where a busy gateway takes 4 for its turn. Its profile is flat: the kernel has a fifth, Tokio a tenth, and no function of ours over 2%.
Each wake-up runs through hundreds of small functions with cold caches. That is a matter only where many nodes share a machine: at 33 bids a second it is 2% of one core.

Two changes went after that. Each pair of runs shared a crowded host at the same moment, with 82 gateways of 40 bids a second and builds without link-time optimisation. The figures are the median gateway's µs for a bid.

| | Before | After |
|---|---|---|
| **Timers are served in turns that come anyway.** A leaf woke for deadlines that had been put off: the ping's, the check for stalls, and the sweep of its parcels | 240, 250, 212, 218, 243 | 216, 219, 200, 196, 235 |
| **The program's code is kept in huge pages** (`node/code.rs`) | 235, 235 | 190, 195 |

The waits of those runs were the host's own, 100 to 800 ms, and were longer with the timers' change in four pairs of five. On a quiet host in one site, where few timers come due, putting off the alarm changed neither the waits nor the cores.

**Only the driver's half of the first change is kept:** the sweep, and an alarm that is put off. Its gain alone was not measured. [The core's half](hubs-early-timers.patch) changes the simulator's schedules.
With it two traps of thin links failed that were not known to, and three traps that failed without it passed. That suggests that they rest on their random draws, which was not looked into.

Huge pages need the linker to align the program to 2 MiB, which takes 9 bits from the randomness of its address. Every node then shows all 43 MB of the program as resident, though a host holds them once.
**They did not take effect on a second host,** for a reason that was not found, and nothing changed there. `FilePmdMapped` in `/proc/PID/smaps_rollup` shows whether they have.

Running all nodes under `SCHED_BATCH` saved about 1%. Leaving out the parts of a turn that concern no gateway was not tried: by the profile they are about a tenth.
