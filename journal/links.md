# Links between nodes

## The problem
A closed connection starts an election at once, which is what makes a killed leader cost milliseconds.
So a link must report every loss, in order, and must never report one that did not happen. The hard case
is two nodes that dial each other at the same moment, as many do when a network starts.

## Options, on paper
| Option | Why not |
|---|---|
| A connection for each direction | Twice the sockets and handshakes, and a peer's restart is seen on one while the other still looks alive |
| The lower key's dial wins, and the other is dropped | The dropped dial can finish its handshake late. It then looks like a peer that has restarted, and replaces a good connection |
| The acceptor says yes or no | A round trip more, and a node that can dial but not be dialled waits on a dial that never arrives |
| **Each end names its link with a random ID** | Chosen |

A connection with the ID that the link knows joins it, and any other ID ends the link and begins the next.
Crossed dials need no winner: each end sends on whichever connection it had first, and reads both. A dial
that finishes after the peer's has arrived hangs up before it says anything, which leaves one connection.
Starts of 200 and 1,200 nodes showed no lost link among their commonest log lines, and a test checks that
nine nodes lose none until one is killed.

## TLS
Raw public keys (RFC 7250) need no certificate generator and no X.509 parser. The protocol's version and
the network ID are the ALPN name, so checking them costs no message. The price is a vaguer error: the
dialler learns that one of the two differs, not which.

## Known costs
- Catch-up has its own connection but shares the link's fate, so its overflow is also a `PeerDown`.
- A message to a dead peer waits out the back-off, up to 500 ms, before its `PeerDown`. Failing it at once
  would let a core that retries spin.
- Idle links are never closed, since closing one would look like a death. The address book bounds them.
