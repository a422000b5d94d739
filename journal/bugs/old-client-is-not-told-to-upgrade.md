# A client of 0.4.0 is not told to upgrade

Scripts: `old-client-is-not-told-to-upgrade`
State: open for lack of time

A client of 0.4.0 cannot decode the entries that 0.5.0 added, or the answers `over_rate` and `over_size`. It takes the node for a liar, and its read or write times out. Nothing is lost, and namespaces that use none of these work.

A node cannot tell an old client from a new one, since a client names no version. The cure is for new clients to name theirs. A node could then answer the others with `over_quota`, and greet them with a later version in place of a page that they cannot read, for which they have a clear message.
