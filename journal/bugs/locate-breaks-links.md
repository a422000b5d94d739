# Keyless look-ups broke links between nodes

Scripts: `locate-breaks-links`

State: fixed

A model that tested the connectors found it. One message of 60,000 `Locate` queries broke some 30 links, and deposed other committees' leaders.

A look-up counted for 512 bytes, though its answer holds the committee's whole chain. The answers shared the connection of votes and batches, and nothing stopped them from overflowing it.

A look-up now counts for 32 KiB, so a connection has 1,024 open. A chain of more than eight handovers travels as bulk. On either connection, an answer to any query becomes "busy" once 24 MiB wait, which covers heads and grants too.

`a_look_up_counts_for_its_answer` shows the first part, and the script the whole. It costs a client with more look-ups than that a retry.
