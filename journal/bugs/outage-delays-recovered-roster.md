# Nodes were slow to read a recovered roster after a long outage

Scripts: none
State: fixed

The simulator found it, in restore 420028409. A node was added to the recovered roster, and the roster's only member still shut it out a minute later.

Each failed read doubles a node's wait before the next, and the outage had taken that to its limit. A decree for the roster now ends the wait. The test is `a_long_outage_does_not_delay_the_reading_of_the_recovered_roster`. All nodes then try at about the same time, and back off afresh.
