# Naming the slow member

## The problem

With two followers pausing, writes took three times as long, and nothing said why. `status` found every node answering and every committee with a quorum, and both were true.
A node that did not answer was only listed. One whose certificate came from an unknown authority looked the same as one that was off.

## The design

Each node times the stages of a write for its metrics. It now keeps a reading of that trace every 10 s, and puts the difference from the last but one in `/v1/seats`, for five stages. `status`, `doctor` and the console already ask for that, and share one judge (`node/slowness.rs`).

| Stage | A node is suspected when | Likely cause |
|---|---|---|
| `node_late` | Waits over 8 ms fill 5% of the time | It is paused or throttled |
| `node_inbox` | The same | Its ordering thread is full |
| `member_flush` | The mean is 10 ms, over at least 10 batches | Its disk |
| `member_check`, `leader_check` | The same | Its processors |

A suspect is named if its figure is four times that of its quickest fellow member, and only at the first such stage. The thresholds come from judgement.

## Options

| Question | Option | Verdict |
|---|---|---|
| Which stages? | All sixteen | The leader's queue, its flights and its links all grow behind slow followers, so the leader would be blamed for them |
| | **Those that only the node itself can hold up** | A thin or distant link is therefore not named |
| How is a pause seen? | By the mean of a batch's stages | A paused node takes a batch from its socket only afterwards, so those stages look quick |
| | By a timer of its own | It would wake every idle node many times a second |
| | **By how late its deadlines are seen** | A node at work always has one coming |
| Slow against what? | A fixed limit | It names every node of a crowded host, or of a network on slow disks |
| | The median of its fellows | Two slow followers of three are the median |
| | **Its quickest fellow** | Nobody is named when all are slow |
| Over what time? | Two readings by the asker | Each command would wait between them, and miss what ended a moment before |
| | **The node's own last 10 to 20 s** | One timer every 10 s |
| Does `doctor` fail for it? | Yes | A busy host's passing stalls would fail scripts that ask whether a node is set up right. It prints `NOTE`, and exits 0 |

## Trials

Three debug nodes on a crowded host took a steady stream of writes, while both followers were stopped and continued for a fifth of the time.

| Pauses | The share that the nodes reported | Named at a threshold of 10% |
|---|--:|---|
| None | Under the threshold | Nobody |
| 20 ms in each 100 | 11%, and under 10% | One of the two |
| 200 ms in each 1,000 | 12% and 11% | Both |

A pause counts only from the first deadline in it, so the figure is about half of the truth. The threshold is therefore 5%, and the text says "at least". 21 s after the last pause, nobody was named.

One wrong guess was that a node's whole life could count. A node that had just restarted was named for its disk, at 31 ms against 4, so its first 10 s are now left out.

The figures are each node's own word, so a node that lies is not named. Nothing is decided by them.

## Why a node is silent

The failed call is put in one of eight classes, each with a fixed sentence. The error's own text is never shown. An operator chooses its node's URL, and could otherwise read, in anybody's console, what an address inside that host's network answers.
