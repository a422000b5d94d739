# A client of 0.4.0 was not told to upgrade

Scripts: `old-client-is-not-told-to-upgrade`, `old-client-read-times-out`
State: fixed, apart from the timeout of a read

A client of 0.4.0 cannot decode the entries that 0.5.0 added, or the answers `over_rate` and `over_size`. It took the node for a liar, and its read or write timed out. A node could not tell it from a new client.

A client now names its version in the socket's URL. `format/version.rs` gives each reply the lowest version that can read it, with matches that have no wildcard, so a new variant must name its own. A live page is looked through once, and only if an older client follows it.

| Where to name it | Why not |
|---|---|
| A first request | Nodes of 0.4.0 close the connection on a request that they do not know |
| A header | Browsers cannot set one |
| A subprotocol | Chromium fails the connection if a node of 0.4.0 picks none |
| **The query** | Chosen. A proxy must pass it on |

A client that names none hears `over_quota` for a limit on writers, which is the same outcome. In place of a page or an era that it cannot read, it gets a `Hello` of version 2, and a close frame that says to upgrade. `keelway_outdated_clients_total` counts those.

The limit that is left lies in the released code. It has no answer that ends a read with a true reason, so the read still times out. Its command line prints the node's word only if it is between two connections then: 26 of 30 reads did, on a host with a load of 130. Its TypeScript ignores a later `Hello`, and sees a closed connection in place of a lie.
Greeting the same address with version 2 at its next dial would tell both, and would shut out every other old client behind that address.

So that this is the last time, clients of 0.5.0 already know the answer `outdated`. It ends one request at once, and keeps the connection.

The tests are `a_client_that_names_no_version_gets_only_what_it_can_read` and `test_a_later_node_can_tell_the_client_to_upgrade`.
