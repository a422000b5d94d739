# A busy node cuts off a fast reader whose connection has carried a post or cookies

Scripts: `reused-connection-cuts-moving-reader`
State: fixed

A model that tested overload found it, and no release had it. docs/limits.md promises that between 128 and 512 MiB a node closes only a connection that has not moved 128 KiB for 5 s, and does not wait for the node.

A caller posts a write of 100 KB, and opens an event stream on the same connection, as a reverse proxy or a browser does. It reads 300 KB a second. A hundred other readers bring the node to about 340 MiB. The node cuts the stream off after 7 s, in the middle of an event. So it does with no post, if the request has 6 KB of cookies. The stream lasts if the post had a connection of its own, and with 0.5.0.

[A fix](buffers-pass-budget.md) had charged a connection's buffers to an account of their own. Only bytes from the caller counted as its progress, and it never counted as waiting, so it stalled 5 s after the request.

Now bytes in both directions count, and a call with up to 16 KiB of headers waits for the node until its answer is whole. A first attempt waited only for its beginning, and still cut off streams that the node had no room for. Only the URL is charged for a second copy. The test is `a_caller_that_has_posted_much_stalls_only_once_it_neither_waits_nor_reads`. It costs this: such calls give up their buffers only past 512 MiB.
