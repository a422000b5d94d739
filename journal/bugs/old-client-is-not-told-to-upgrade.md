# A client of 0.4.0 is not told to upgrade

Scripts: `old-client-is-not-told-to-upgrade`
State: open

A client of 0.4.0 cannot decode the entries that 0.5.0 added, or the answers `over_rate` and `over_size`. It takes the node for a liar, and its read or write times out. Nothing is lost, and namespaces that use none of these work.

A node cannot tell an old client from a new one, since a client names no version. Before 0.5.0 was released, the cure was for new clients to name theirs, and for nodes to send the others nothing that 0.4.0 cannot read.

But clients of 0.5.0 name none either, and do read those entries, so that cure would now cut them off. Naming a version would help only from the next release on.

The two releases' opening requests were compared for any difference, and have none.
