# When every address changes

Nodes dial the addresses in the roster, and changing the roster takes its committee, whose members must dial each other. After a
move to a new subnet, with every disk and key intact, nothing could ever commit again.

| Option | Verdict |
|---|---|
| A table of overrides in `node.toml` | The operator must copy keys and addresses to every node, and remove them later |
| Nodes gossip signed addresses | A new kind of message, and still somebody must be dialled first |
| **Ask the `join` nodes where their peer ports are** | Chosen. `join` is already how a node finds a network in which it knows nobody |

The answer needs no proof, since the handshake checks the key. It is dialled beside the roster's address and not after it, because
the old address may be silent. Once the roster's committee has met, `node add` makes the change lasting.
