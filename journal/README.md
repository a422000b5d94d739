# The journal

Each file records one design decision: the problem, the options with their numbers, and the wrong guesses. A file describes the code as it was at the time,
so use [the manual](../README.md#documents) and [the architecture](../ARCHITECTURE.md) for how Keelway works today. [`bugs/`](bugs/README.md) has a file for each bug.

## Start with these twelve

| Decision | The question that it answers |
|---|---|
| [Quiet namespaces share a committee](shared-committees.md) | How can 4 million namespaces exist without 4 million Raft groups? |
| [Our own Raft](own-raft.md) | Why does Keelway use no consensus library? |
| [One kind of proof](one-kind-of-proof.md) | How does a client believe a number, a refusal or a page without trusting its node? |
| [Grants that fall](rights.md) | How does one revocation void everything that a leaked key has granted? |
| [Every member faces gateways](members-face-gateways.md) | How do receipts and pages reach distant clients without passing through the leader? |
| [Credit from the leader](credit.md) | Where do writes wait when a committee is offered too much? |
| [An index of our own](index-tree.md) | Why is there no embedded database? |
| [The restart gate](restart-gate.md) | What keeps a node with an old disk from helping to lose a write? |
| [Decrees](decrees.md) | How is a committee replaced once its majority is gone? |
| [A committee's time is its majority's](agreed-time.md) | Why can one wrong clock close or drop nothing? |
| [Each leader repairs its own committee](self-repair.md) | Who places committees in a network that has no master? |
| [The simulator](simulator.md) | How are rare combinations of faults tested? |

## By subject

### Consensus and committees

- [Quiet namespaces share a committee](shared-committees.md)
- [Our own Raft](own-raft.md)
- [Telling overload from failure](failure-detection.md)
- [What a lone write costs afterwards](quiet-committees.md)
- [What quiet committees cost a crowded host](lone-writes.md)
- [Quiet writes at full size, and the auction's opening beside them](quiet-writes-at-full-size.md)
- [The messages of a lone write](lone-write-messages.md)
- [A lone write's way from its gateway](way-of-a-lone-write.md)
- [What a lone write costs a member's disk](lone-write-on-disk.md)
- [When slowness makes more work](slowness-makes-work.md)
- [Seven mechanisms on trial, and four deleted](mechanisms-on-trial.md)
- [Why the auction collapsed beside quiet namespaces](crowded-host.md)
- [Spreading out a wave of writes to sleeping namespaces](waves.md)
- [A failover at peak](failover-at-peak.md)
- [A leader that is slow and still answers](sick-leaders.md)
- [Members whose machines keep pausing](unsteady-members.md)
- [Gateways that move as a herd](herds.md)
- [Each leader repairs its own committee](self-repair.md)
- [Approving moves](approving-moves.md)
- [A namespace's sites are a rule, and no longer a preference](chosen-sites.md)
- [Moving a busy committee's lead to the shortest path](leader-placement.md)
- [Catch-up copies namespaces, and there is no undo](catch-up.md)
- [Catch-up does not take one member's word](one-members-word.md)
- [What a leave holds](leaves.md)
- [One bound on what a node keeps for absent members](backlog.md)
- [A chain of handovers that no message holds](long-chains.md)
- [A committee's time is its majority's](agreed-time.md)
- [The closing time's round trip](closing-time.md)
- [A retention has one floor](agreed-floor.md)

### The roster and links between nodes

- [Nodes pass on the roster's size, and read it only when behind](following-the-roster.md)
- [A seat makes a peer, and the roster only says where](newcomers.md)
- [When every address changes](new-addresses.md)
- [Links between nodes](links.md)
- [A thousand gateways send through hubs](hubs.md)
- [Clients move to a few gateways](steering.md)
- [Hand-overs in the Rust client and the load generator](client-hand-overs.md)
- [A crowd that falls behind](crowds-that-fall-behind.md)
- [A second member stands in for one that stalls](deputies.md) (deleted since)
- [A quiet link that turns busy](cold-links.md)
- [Links that lose packets, or are cut](braids.md)
- [A trace that stays in the product](trace.md)
- [Who may send each message between nodes](senders.md)
- [Packing writes on a link](packing-writes.md)

### Old disks, backups and recovery

- [The restart gate](restart-gate.md)
- [Cold starts](cold-starts.md)
- [Every member stores a certified head, and catch-up copies up to it](stored-heads.md)
- [Backups and plans](backups-and-plans.md)
- [Decrees: the nodes' side](decrees.md)
- [Eras in the formats and the clients](eras.md)
- [A number's era is what the caller passes](numbers.md)
- [Whether an earlier plan was applied](earlier-plans.md)
- [What a resumption repeats](resumption.md)
- [Withholding a survivor's last writes](withheld-entries.md)
- [Where the scenarios of restores went](scenarios-of-restores.md)

### Rights, proofs and security

- [Grants that fall](rights.md)
- [Taking a role back without a ban](withdrawals.md)
- [The policy keeps the invitation, and not the bid that carried it](redemptions.md)
- [One command is one entry](one-entry.md)
- [Limits on writers, the soft close, and rights for an app](room-rules.md) (partly replaced since)
- [The leader guards a first extension](first-extension.md)
- [An app holds only what its owner lists](owners-of-an-app.md)
- [Tickets are checked by one node, and limits are for one node](tickets.md)
- [One kind of proof](one-kind-of-proof.md)
- [Checking an export](audit.md)
- [Keys that are printed with a checksum](printed-keys.md)
- [Telling a secret key from a public one](secret-or-public.md)
- [Wiping secrets, and the second verifier](secrets-and-verifiers.md)
- [TLS for clients without a certificate](tls-by-default.md)
- [A node on a shared host](sharing-a-host.md)

### Storage

- [An index of our own, with the journal as its log](index-tree.md)
- [What the index holds](index-rows.md) (partly replaced since)
- [fjall or redb for the index](index-store.md) (partly replaced since)
- [How a flush reaches the disk](flushes.md)
- [Telling a torn tail from damage](torn-or-damaged.md)
- [Forgetting the IDs of trimmed writes](forgetting-ids.md)
- [Stored sums of long policies](stored-sums.md)
- [History beyond a disk](archives.md)
- [Dropped payloads are overwritten where they lie](erasure.md)
- [When every member takes the same way out](full-disks.md)
- [Recovery, and what a full disk does to the tail](recovery.md)
- [Start-up and cold writes against size](start-up.md) (partly replaced since)

### The speed of a write

- [The auction at full size, on separate machines](full-size.md)
- [Where the auction's time goes](where-the-time-goes.md)
- [What the fixes of 0.7.0 cost the main job](cost-of-0.7.0.md)
- [Checking signatures without IFMA](four-lanes.md)
- [The baseline](baseline.md)
- [The write path's speed](write-path.md)
- [Following a bid through the auction](following-a-bid.md) (partly replaced since)
- [Across machines and sites](across-sites.md) (partly replaced since)
- [Every member faces gateways](members-face-gateways.md)
- [What a member costs, and a follower that falls behind](member-cost.md)
- [Gathering work](gathering.md)
- [Wake-ups and late threads](wake-ups.md)
- [Atomic batches](batches.md)
- [Ordered writers make batches by themselves](gathering-writes.md)
- [The part of a write that one thread must do](serial-part.md)
- [The core runs on whichever thread has its input](driving-the-core.md) (partly replaced since)
- [What a node's quiet committees share](scattered-writes.md)
- [Scale](scale.md)
- [Keeping a large network from dialling itself to death](dial-storms.md)

### Overload

- [Credit from the leader](credit.md)
- [Credit that cannot collapse](credit-that-cannot-collapse.md)
- [Where a bid waits between sites](waits-between-sites.md)
- [Overload, herds and crowds on credit](overload-on-credit.md)
- [An overload that delays all bidders alike](fair-overload.md)
- [Staying level past the peak](staying-level.md)
- [Urgency comes from rights, and only the leader knows them](urgency.md) (partly replaced since)
- [Overload: keep the excess at the edge](overload.md) (partly replaced since)
- [Writes that wait for a dead committee give way](spare-room.md)
- [Leaving a member that says it serves](leaving-a-member.md)

### Readers

- [Gap-free reading lives in the client](readers.md) (partly replaced since)
- [Followers share one copy of their gaps, and private pages are relayed](one-way-to-read.md)
- [Where a read starts](starts.md)
- [Readers are paced by their own acknowledgements](pacing-readers.md)
- [A stream goes on from its cursor](resuming-streams.md)
- [A gateway has one ordered stream](one-stream.md)
- [Heavy pages are relayed within each site](heavy-pages.md)
- [Relays carry pages, and nothing else](relays.md) (partly replaced since)
- [Deputies: taking readers off the leader's link](fan-out.md) (partly replaced since)
- [One budget for all that a node holds for clients](readers-memory.md)

### Clients and tools

- [How the client keeps its outcomes true](client-outcomes.md)
- [What a client believes, and what it takes on](what-a-client-believes.md)
- [A predecessor names one signing](one-signing.md)
- [What a client costs](client-speed.md)
- [Clients on thin, long and guarded links](thin-links.md)
- [The TypeScript client](typescript-client.md)
- [When the TypeScript client gives up on a node](typescript-links.md)
- [How Python's calls end](python-endings.md)
- [The command line's decisions](command-line.md)
- [Each HTTP request is a client](http-api.md)
- [The proxy as a whole client, and dated receipts](proxy.md)
- [Groups of workers](groups.md)
- [Whose fault a sink's failure is](whose-fault.md)
- [Starting at the right place, and watching a price](watching-a-price.md)
- [Seeing the whole network from one node](console.md)
- [Health checks that try the committee](health-checks.md)
- [Upgrading one node at a time](rolling-upgrades.md)
- [A node's new key is a new member with the old data](replacing-keys.md)
- [Naming the slow member](naming-what-is-slow.md)
- [The manual, tried by a newcomer](a-new-operator.md)
- [Checking that it installs](installing.md)

### Testing

- [Trying to break 0.7.0](breaking-0.7.0.md)
- [Trying to break batches, steered clients and forgotten IDs](breaking-batches-and-hubs.md)
- [Trying to break the later fixes and the speed work of 0.6.0](breaking-0.6.0.md)
- [Checking recoveries from outside](recoveries-under-load.md)
- [Making loose checks strict](strict-checks.md)
- [Where the known bugs of 0.6.0 stand](known-bugs-of-0.6.0.md)
- [Settling orders with nobody stepping in](settling.md)
- [The simulator](simulator.md)
- [Traps](traps.md)
- [Why a million seeds missed wrong clocks, falling floors and full disks](what-seeds-missed.md)
- [What random runs found after the core was rebuilt](seeds-after-the-rebuild.md)
- [Scripts for members that face gateways](scripts-for-members.md)
- [The model of cold starts and recovery](recovery-model.md)
- [Random restores](random-restores.md)
- [What the simulated stewards may know](simulated-stewards.md)
- [One checker for the simulator and for 12 million real writes](checker.md)
- [Making the benchmark's checks able to fail](checks-that-can-fail.md)
- [Checking the promises from outside](outside-check.md)
- [Faults on real processes, with no hooks in the node](real-faults.md)
- [Power loss and partitions on separate machines](separate-machines.md) (partly replaced since)
- [A long run, start-up against size, and upgrading under load](long-run.md)
- [The scripts of apps, once only owners list](app-scripts.md)
- [Ordering an app's sweeps](ordering-sweeps.md)
- [Trying to break the fixes of 0.6.0](breaking-the-fixes.md)
- [What the fixes of 0.6.0 cost, and what they leave](after-the-fixes.md)
- [One suite for three clients](conformance.md)
- [Running CI's checks side by side](ci.md)
- [Fuzzing](fuzzing.md)
- [Reading the code against its promises](reading-the-code.md)
- [Networks on one host](networks-on-one-host.md)

### Measuring

- [Figures of earlier releases](earlier-figures.md)
- [A load generator that stays out of the measurement](load-generator.md)
- [Giving the peers their best](comparing-with-peers.md)
- [One command for a trial across machines](trials-across-machines.md)

### The shape of the code

- [The shape of `core`](shape-of-core.md)
