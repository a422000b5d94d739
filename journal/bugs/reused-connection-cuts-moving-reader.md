# A busy node cuts off a fast reader whose connection has carried a post or cookies

Scripts: `reused-connection-cuts-moving-reader`
State: open

A model that tested overload found it, and no release had it. docs/limits.md promises that between 128 and 512 MiB a node closes only a connection that has not moved 128 KiB for 5 s, and does not wait for the node.

A caller posts a write of 100 KB, and opens an event stream on the same connection, as a reverse proxy or a browser does. It reads 300 KB a second. A hundred other readers bring the node to about 340 MiB. The node cuts the stream off after 7 s, in the middle of an event. So it does with no post, if the request has 6 KB of cookies. The stream lasts if the post had a connection of its own, and with 0.5.0.

`converse` in crates/node/src/http/connection.rs charges a connection's buffers to an account of their own, `incoming`, for as long as the connection lasts. One read of over 16 KiB, or headers of about 5.5 KB, put it past the least share. Only bytes from the caller count as that account's progress, and it never counts as waiting. So it has stalled 5 s after the request, whatever the answer does, and the call then gets 2 s.

Also look at a JSON page that takes over 7 s, and at a small post on such a connection that waits over 2 s for its committee.
