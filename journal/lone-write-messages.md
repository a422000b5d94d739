# The messages of a lone write

## The problem

A write that is alone in its committee cost 37.5 messages between nodes. Of those, 24.6 went between the leader and its four followers, and 2.7 were pings and questions.
On 15 machines with 1,200 nodes, each wake-up of a thread cost about 250 µs whatever it did. So the counts that matter are socket writes and timers, and only then messages.

The floor is three messages for each follower: the batch, the signature, and the commit with its certificate.

## What is kept

The new messages wait for version 13. Until then a leader sends and repeats its commits as 0.6.0 does.

| Change | Its own gain for a lone write to five members, in the simulator |
|---|---|
| Signatures ride on Raft's acknowledgement, as `Acked` | 4 messages. They already shared a socket write |
| The notice of a commit gets no answer | 4 messages, 4 socket writes, and up to 4 wake-ups of the leader |
| The certificate rides on that notice, as `Committed` | 4 messages. They too shared a socket write |
| The first commit for 60 ms goes at once, and not after a lull of 5 ms | One timer. Followers also learn of it 5 ms sooner |
| A follower does not ping a new leader to measure the round trip | A timer, a ping and its answer, once for each pair of nodes |
| The silence before a ping follows the usual time to an answer | Of 60 writes with round trips of 90 ms, 10 pings where there were 299 |
| Peers' deadlines are kept in order | One timer on each follower and on the gateway, if it has watched over 64 peers |
| The time rides on each review's question and answer | In a minute of two writes a second on seven nodes, no message with only the time, where there were 88 |

Neither new message asks for a link's receipt. That would have put the leader's wake-up back, five to ten seconds later.

`lone-write-costs-too-much` counts on 200 real nodes. Each build ran once. The second also has the gateways' new choice of member, and the third the new way to store commits.

| For each write | Messages | Socket writes | Turns |
|---|--:|--:|--:|
| 0.6.0 | 37.5 | | 54 |
| With all of the above | 18.6 | 16.4 | 40.6 |
| `abf5554c` | 18.1 | | 32.9 |

A tracing build of the last counted 4.01 batches, 4.01 `Acked`, 4.00 `Committed` and 0.01 pings for each write. The rest were the request and its receipt, 2.1 on the way through a follower, and the reviews.

A busy committee gains little, since its signatures and acknowledgements already shared packets. For 2,000 bids in half a second, the simulator's leader had 2,902 messages where it had 3,089.

## When the notice does not come

There are no heartbeats, so somebody must keep a deadline. The leader did, until the notice was answered.

| Option | Verdict |
|---|---|
| Rely on the links, which keep their order or break, and after a break both ends ask | It covers every loss that is known. But Raft promises to bear any lost message, and a host drops some that have arrived |
| The leader repeats the notice a few times | It costs the wake-ups that were to be saved |
| **A follower that has acknowledged more than it knows to be committed acknowledges again,** after 400 ms and then ever more seldom | The notice ends that deadline, so it costs nothing. A broken link is still mended at once |

An acknowledgement that brings more than the last may have crossed the notice, as a far follower's always does. So only one that brings nothing has the notice sent again.

A notice counts only with a member that follows its sender in that term, and only as far as their logs are known to match. It never makes a leader known, so one that comes late or out of order does no harm.
A slow follower still owes its acknowledgement, and is asked for that as before. A member that the leader does not count yet gets a probe in place of a notice, because the commit may lift its gate, and only its answer shows that.
The committee's model has the notice as a step of its own.

## Wrong guesses

- **That a notice needs no answer at all.** A leader that had handed over learned of the new term from the answer to its last notice. Without that it led on until it was removed. A notice of an earlier term is answered.
- **That timers only cost.** A node sees its own stalls by how late its deadlines are. With fewer of them, starved followers said that they were well, and their starved leader handed over in vain.
  For a while, a follower whose leader kept asking how it was set itself a deadline every 25 ms. That cured the script, and cost 0.13 turns a write. With the new way to store commits the script passed without it on eight seeds, so only a leader that has stalled still does so.
- **That the first ping could simply go.** It had measured the round trip before any stall could. A first answer that is late is now followed by a second ping, and that one counts.
- **That a script which began to fail had found a new fault.** Over full links an heir gave up its campaign after 40 to 80 ms, just before the votes came, so a handover took two terms. 0.6.0 does that too. An heir now waits four times as long.

Scripts in which a leader fails between a receipt and the notice used to have 5 ms for that. They now lose the notice with `Stage::unnoticed`.

## What it costs

A gateway or follower whose peers usually take long to answer pings a frozen one later: after up to 300 ms, where it was 75. That holds only for the first silence after a request or a batch.
The followers now apply a lone write while its receipt is still on its way, which may delay that where all share a few cores. So the notices are written last.
With six nodes on four cores of a crowded host, a lone write's median was 5.0 to 7.5 ms with all of this release's changes up to `da75ef37`, and 3.3 to 3.8 before them. Runs with the lull put back, and with the notices last, were too noisy to show the cause.
A follower keeps a committee's last batch in memory until the next, since the notice leaves before all have acknowledged it. Between sites that was so before.

## Not done

- **The two signatures that come after the majority's** each wake the leader, which is about 2 of a write's 20 wake-ups. Far followers could hold theirs back until the notice makes them needless. Whenever a near follower stalled, the write would then wait for a timer and one more round trip.
  Sending far followers the batch only with its commit would save two more, and would widen what a lost majority takes with it. Neither was built.
- **An idle node** among 200 takes 1.7 turns a second: 1.0 to answer questions, 0.3 to read answers, and 0.3 on three timers. Joining the timers would save about 0.2.
  Followers could ask each other less often, but they count a dead member's silence by those questions, so its replacement would come later.
