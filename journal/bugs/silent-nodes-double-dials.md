# A client of a dark site knew no other node

Scripts: `silent-nodes-double-dials`
State: fixed

A model that tested the clients found that a dark site kept a Python client out for 46 s, and made every command fail. The dials' doubling was one cause, and [is fixed](dial-leader-livelock.md).

The script still failed in 5 of 13 later runs, with its Python client out for as long as it was watched. A client heard of other nodes only when it met a charter that it did not know, or after two and a half to five minutes. One that had met only the founding charter knew no URL but its own.

Every client now asks for the roster's members as soon as it first connects, which costs one small query. The founders' URLs would have cost none, but in an old network they may all be gone, and each would take a dial.

The first version was undone, because `ns create --node URL` seemed to go past that node: `null-id-lands` and `submit-ignores-first-signal` no longer saw its write.
A dump of the relayed bytes showed that the command never left. The query and the write went in one message, the query first, and those scripts look for a message that starts with a write. The query now goes behind the writes that waited for the connection.

The tests are `a_client_knows_other_nodes_from_its_first_connection`, and `test_a_client_with_one_url_outlives_that_node` in `conformance/`.
