# A relay could read a private namespace with a reader's token

Scripts: `relay-reuses-readers-token`
State: fixed

A model that listed the known faults found it. An owner read once through a relay, and ended. The relay then showed that read's token to another node, and got a private entry that had been saved since. A token named only a namespace and an expiry.

A client now signs each token for its query, and both the gateway and the leader refuse it for anything wider. A read first learns the size, so that its ranges cover no entry that is yet to come. A node may shorten a range, so it first copies the signed query into the token.

Binding a token to its connection was weighed, and cures little. The relay holds that connection, and a gateway would be its own judge. Starting such reads from a bare head, as those from `earliest` do, left their first cursor without a root.

It costs a keyed read from a number or a cursor up to one round trip, and such clients need upgraded nodes. A carrier can still repeat the very query until the token expires. For a follow that gives it up to 10 minutes of new entries, and a gateway also those of the minute before, as arrears. A token that is handed to a browser must serve its bearer, and is unchanged.

The tests are `a_reads_token_gives_its_carrier_no_other_entry` and `no_changed_bit_widens_a_token`.
