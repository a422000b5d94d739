# A node judges by a roster that it has not read yet

Scripts: `new-disk-calls-network-outdated`
State: fixed

A model that tested 0.6.0 found it. A node on a new disk told writers of batches `network_outdated`, since its empty copy of the roster stood at the founding version. For the same reason it dropped a ticket of any operator that had joined later, which a client shows only once on a connection.

From its start until its copy has caught up, a gateway or leader now answers `busy` where it would blame the version or a ticket. It keeps up to 1,024 such tickets, and judges them then. The copy has caught up once a read has ended, or it is as long as the neighbours' copies.
So that the roster stays off the path of writes, the node waits only until the copy has not grown for 10 s, unless a neighbour names a later version. Other writes never wait.

A fresh read before each such answer was the other option. It would have made every answer depend on the roster's committee.

The tests are the script and `a_node_on_a_new_disk_judges_a_ticket_only_once_it_has_read_the_roster`.
