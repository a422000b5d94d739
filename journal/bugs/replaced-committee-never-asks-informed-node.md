# A replaced committee saves writes beside a node that holds the decree

Scripts: `replaced-committee-never-asks-informed-node`, `retired-lost-majority-saves-writes`, `drained-node-misses-its-drain`
State: fixed

A model found it by running the simulator's scripts under other seeds, and models that tested recovery showed it on real processes. Members that a decree had named lost started again with no reboot. Up to 90 s later they told clients `saved` at numbers that the new era had given to other writes, though they could reach a node that held the decree. A drained node missed its drain in the same way, and took a seat.

There were three causes.

- Each node asked only the first two peers that answered, in a fixed order. Three lost nodes answered each other.
- A peer that refuses a retired node told it of handovers, and of no decree.
- A node that started could save a write before it had asked anybody.

Now a node that starts asks the roster's members and further peers until 16 have answered, and signs no batch until each one has answered or failed, or 3 s have passed. The wait is at the signature, since a leader that ran on may find its majority in a follower that has just started. Each review then asks one member of the roster's committee and one more peer in turn, and more where peers are silent. Every informed node calls the nodes that are named lost. A refusal carries the decrees that the caller lacks.

[Large networks](start-gives-up-before-informed-node.md), [new addresses](start-signs-before-join-answers.md) and [retirement](retired-lost-nodes-are-never-called.md) each needed more.

Always asking every node would be simpler, but a link never closes, so 1,200 nodes would come to hold 720,000. A group that is cut off with one informed node misses it only if each of its nodes first finds 16 others that answer.

The tests are `decrees::returns::`, and `every_node_that_reaches_the_rosters_committee_hears_of_a_new_entry_within_a_review`. Random restores now restart lost nodes behind a partial cut, and the model has the rules `StartsAsk` and `RefusalsCarryDecrees`.

It costs a change of the protocol between nodes, up to 20 more links for each node, and six messages in each review. A node that starts while one of the peers that it asks is silent counts toward no certificate for 3 s. A peer whose port is closed costs no wait.

A majority that reaches no informed node, or that ran on and has reached one for less than a review, still saves writes. Its nodes hold the same bytes as in a partition with no decree, in which they must go on.
