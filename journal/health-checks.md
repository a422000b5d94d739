# Health checks that try the committee

## The problem
`status`, `ok-to-stop` and `doctor` counted a member if its client port answered and it called itself ungated. Three kinds of
member passed that test and stored nothing: one whose disk was low, one whose peer port was cut off, and one that ran twice,
so that its two processes took each other's links. In each case `ok-to-stop` approved a stop after which no write was saved.
An idle committee has no heartbeats, so nobody in it knew either.

## Options
| Option | Verdict |
|---|---|
| Report each known cause (full disk, lost link) as a flag | It finds only the causes that we have thought of |
| Have the leader report who lags | Nobody lags in an idle committee |
| Ask for a batch, and read each member's own applied index | It needs no change to the core, but a member applies what others have committed even if its own flush hangs or its answers are lost |
| Ask for a batch, and read the signers of its certificate | A certificate stops at a majority, so it says nothing of the rest, who are the ones that matter to `ok-to-stop` |
| **Ask for a batch, and read the leader's matched index for each voter** | Chosen |

A `Locate` for an ID that the committee owns already makes a batch, needs no key and adds no entry. A member's matched index
passes the index from before the question only once it has checked and flushed something new. One flag remains: a disk at its
reserve still stores an empty batch and refuses data, so it is reported by the node.

A healthy network costs one more round of questions and a pause of 110 ms. A sick one costs 5 s. The console stays passive,
since anybody may open it and it must not make committees flush every second.

## A node that runs twice
Peers could notice two process IDs taking turns, but could not tell which one to refuse. The roster can: the node is whichever
answers at its address. So each process dials that address, and exits if another proves the same key there. That misses a
clone to which the address also leads, as with a copied `/etc/hosts`. The trial above is then the only defence.

At first the look ran beside the process's other work, and the test failed on its second run. In its few milliseconds the twin took both
links, and by all signs the leader logged its start ID. A third member was killed next, so the real node's could never be committed again, and the
committee stopped. A process now dials nobody until it has looked, or for 1 s if its address is silent.

## A folder that is another node's
The disk's ID is in the roster, but only for the network that the folder belongs to, and reading it means opening the folder.
A label file is checked before anything is opened or erased. Folders from before the label are checked against the roster once.
