# A leader that is slow and still answers

## The problem

A leader's link was throttled to 10 Mbit/s under 100 writes of 10 kB a second. It answered every ping, so it kept the lead, and a third to a half of the writes failed. Little processor time did the same.
Only a slow disk was handled, at the second or third review, which is after 20 to 30 s.

The hard part is the opposite case. A handover costs a busy auction about 300 ms, and under any leader the batches wait when the load is too high.

## Options

| Option | Verdict |
|---|---|
| Followers complain of their bundles' waits | A quiet committee's writes go straight to the leader, so the followers see no wait |
| Compare round trips to the leader with those between followers | A throttled process sends and hears within one slice of its time, so its own round trips are short. Quiet committees measure none |
| Hand over whenever the queue is long | An overloaded committee would pass the lead round |
| Have the heir prove its link with padding | It answers the question, but loads a second link while the first is full. Not built |
| **The waits last, while a majority say that they are not held up** | Taken |

## What is built

A node is **held up** while stalls, jobs of checks or flushes of 25 ms or more fill over a third of its time. It says so in its report.
A leader counts the time in which its batches are 150 ms later than its quickest or it is held up itself. The count falls half as fast as it rises.

| Rule | Why |
|---|---|
| It hands over at 7 s | A closing spike lasts 3 s, and its backlog about as long |
| It is 4 s if the committee's rate has fallen by a fifth | Overload raises the rate or keeps it, and sickness lowers it. One that is sick from its first batch has no earlier rate |
| It is 4 s too if a batch takes a second, and no member is benched | On 15 machines a leader had lost half of its cores from the start. Its writers waited 6 s, and it took 10 s to hand over |
| The heir is one that checks batches within twice the time of the quickest | In that run the lead went to a neighbour that was starved too, though not enough to be held up |
| It is 20 s while readers' bytes queue on its link | They are held back or sent away first |
| At least eight batches must have waited, and the followers' round trips to each other must be short | One large write on a thin link, or a delay on every path, would be as late under any leader. Older scripts caught both |
| The count starts again while too few members are well | Followers check the same signatures and flush the same bytes, so overload holds them up too |
| One stall counts for a second at most | It is over by the time that it is seen |
| The transfer gets twice the last flight more | Its usual 400 ms end before a thin link has carried the batches that are on it |
| The node is then **benched** for 5 minutes, and twice as long at each relapse | It leads least, so the balancing would hand the lead straight back |
| Each benched member makes the next leader wait four times as long | Nothing shows that a follower's link is better, since it sends little. The reports carry this, so no leader needs its predecessor's history |

If all three links are too thin, the lead moves after about 7 s, again after about 28 s, and then stays until a bench ends.

## Measured

Three real nodes ran on a crowded host, once each, with the scripts in `bugs/scripts/`. No write failed. The shortest patience was then 3 s.

| The leader | It handed over after | The median of the worst 2 s | From 15 s on: median, p99 |
|---|--:|--:|--:|
| Its link carries 10 Mbit/s, under 100 writes of 10 kB a second | 4 s | 1,329 ms | 7, 33 ms |
| It runs for 5 ms of every 100, under 2,000 writes a second | 8 s | 440 ms | 19, 52 ms |
| Its flushes take 300 ms | 7 s | 16 ms | 7, 31 ms |

So waits are normal within 15 s, but not within the 3 s that are the target. The slow disk cost these writers nothing, since the other two members commit without it.

## Wrong guesses

- The first version only looked at the followers when the count was full. When all disks had been slow for minutes and then recovered, the followers were well first, and the leader handed over just as the trouble ended. An older script, `a_leader_stays_when_every_flush_takes_longer_than_a_job_may`, caught that.
- I expected credit to hide a thin link by keeping the batches on time, and counted a queue on the link too. Its script passed without it, since credit lets that queue reach 200 ms, so it was taken out.
- The shortest patience was 3 s, and a link that was thin for 2 s could outlast that with its backlog.
- A new leader's first burst passed for its usual rate, so its rate had "fallen" at once. The usual rate now needs a second of calm.

`crates/sim/tests/traps/sick_leaders.rs` has the scripts.
