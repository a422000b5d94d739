# A read through the proxy in HTTP/1.0 looked whole when it was cut short

Scripts: none
State: fixed

A model that read the code suspected it. The proxy streams a read, and breaks the answer off if the read fails. In HTTP/1.0 an answer of unknown length ends with its connection, so the caller took a part for the whole.

The proxy now answers such a `GET` with 505. A last line that names the error would not help when the proxy is killed. A node's own answers are not affected: a range has a length, and an event stream is resumed.

`a_read_that_a_stopped_proxy_cuts_short_never_looks_whole` shows it. It costs programs that read through the proxy in HTTP/1.0, which must change to HTTP/1.1.
