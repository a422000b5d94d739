# A relay can read a private namespace with a reader's token

Scripts: `relay-reuses-readers-token`
State: open

A model that listed the known faults found it. An owner read once through a relay, and ended. The relay then showed that read's token to another node, and got a private entry that had been saved since.

A token [is good in any hands](../senders.md) until it expires, and a gateway sees the tokens that it carries.

No fix has been tried. A client's token could be bound to its connection, though those for browsers must serve their bearer.
