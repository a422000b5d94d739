# Gap-free reading lives in the client

> Since 0.5.0 [a follower's gaps cost no batch](one-way-to-read.md).

## The problem
A reader must see 1, 2, 3 with nothing missing, through any node, across failovers, however slowly it
reads, and must never hold up a writer. The usual shape gives each reader a cursor on the node, with two
modes (from memory, from disk) and a hand-over between them. The client then needs the same logic again,
because it cannot trust the node and must resume on another.

## Options
1. **Cursors on the node.** Each gateway keeps a ring of recent pages and fetches from a member for readers
   that fall off it. Two copies of the logic, and memory for each reader. Not built.
2. **Push what is live, pull the rest.** The node forwards each live page to the connections that follow the
   namespace, and drops pages for one that is slow, all but the latest. The client sees that a page does
   not start where it stopped, and asks for the range. Built.

## The choice
The second. Every page carries the tree's edge before it and a certified head, so it proves itself: the
client can check many at once, and comparing that edge with its own finds a fork. A gateway's state for a
reader is one open request. A change of leader needs no special case: the gateway asks again, the new leader
restates the head, and the client reads what it lacks. The HTTP event stream runs the same client code
inside the node.

A private namespace's pages go to a node only while a reader there holds a right. The leader keeps the
readers' keys for each node, and a revocation always opens its section of a batch, so the reader that it
cuts off has had every entry before it and gets none after.

## What it costs
A reader that is just too slow for the live stream costs the leader disk reads and a restated head for each
page of 1 MiB. At most four such reads run at once on a node.
