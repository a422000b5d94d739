# Overload: keep the excess at the edge

## The problem
The first node had bounded queues and nothing else. A full queue answered "busy", the client backed off, and every retry had its signature checked
twice, at the gateway and at the leader, only to be turned away again. A leader offered 200,000 writes a second gave 536,000 such answers for
800,000 writes. Worse, a gateway sends everything again when a batch goes uncertified, which is most likely when the leader is already behind.

## Herds
1. **Busy and back-off alone.** It collapses: see the table.
2. **One window for each committee.** Not built. A namespace that is loading 500,000 keys would fill it, and stop its neighbours at that gateway.
3. **A window for each namespace that shrinks to 32 when answers slow by 20 ms.** It drains, but I guessed wrong that delay means our own queue. On a busy
   host most delay is somebody else's, and the rate was about what the windows' floor allows.
4. **The same, but delay alone never takes it below 128, and a delay that lasts becomes the norm.** Only "busy" goes lower. Built.

The `herd` workload cut to 200,000 keys, 20 nodes and 15 gateways, with 1,000 writes a second to neighbours. One run each, dev profile, on 14 cores
that other builds kept at a load of 60 to 130, so the nodes had 1.5 to 3 cores in all. The last row is also on a later commit. Only the shape means anything.

| | Herd saved | Longest wait | Neighbours' p50 | Largest node |
|---|---|---|---|---|
| 1. No window | 112,549 | never | 14.1 s, and 88 never | 441 MiB |
| 3. First window | all | 25.8 s | 3.3 s | 259 MiB |
| 4. Final window | all | 8.7 s | 0.5 s | 285 MiB |

T6 itself is not measured here. The neighbours still wait far too long. The likely cause is that a node checks signatures in order of arrival, so they stand behind
the herd at their gateway, but I did not profile it. A window exists only while a committee owes more than 128 answers, so an ordinary write pays a comparison for it.

## Forgers
One bad signature makes its whole group be checked singly, at about five times the cost. Bisecting costs more still when forgeries are dense. So the sender
is moved to a line of its own, with one worker and a budget. In the simulator, 500 forgeries in half a second get fewer than 100 checks, and only the first is among honest requests.
Somebody who opens a connection for each forgery is not stopped. Trusting a connection only after a good signature would not help, since good ones are free.

## Revoked and unknown keys
A gateway holds no policy: that would cost memory for every namespace that it serves, and would still be stale. It remembers the leader's last word on a key, and lets a
trickle through. It must not answer "refused" itself, because the write may be the retry of one that was saved. A bit for each pair of leading key bytes keeps the look-up off other keys' path.

The trickle is for each gateway, so it does little against a thin flood through many. In `flooders` at a tenth of its size, 839 of 3,036 writes after a revocation ended
`unknown`, and the rest were refused. The leader's own budget for refusals is what bounds the sum. Duplicates have a separate one, or a flood of refusals
would hold up the retries that follow a failover.

## Shares by app
With turns by namespace, an app that creates 50,000 namespaces has 50,000 turns to a neighbour's one. So apps take turns first. The leader knows the app only of a namespace
that is in memory, and uses the signer's key for the rest. That is right for bulk creation, and wrong for an app that wakes many namespaces with as many keys.
