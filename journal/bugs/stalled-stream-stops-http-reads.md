# One stream that was not read halted all large HTTP reads

Scripts: `stalled-stream-stops-http-reads`
State: fixed

A model that tested 0.6.0 found it. A caller of `/v1/events` stopped reading, and no other caller got a page of over 32 KiB until it hung up.

A body is polled only while its caller takes bytes. The stream's other namespaces were waiting in line for the four threads that work on pages. They were handed all four, and never polled again. The lines for memory, for the core's inbox and for replays could be held in the same way, and so could any stream after a keep-alive comment.

A step that has begun now runs to its end on a task of its own whenever its body may yield something else (`node/src/http/steps.rs`). No further step begins until the caller asks.
A task for every step of every stream was tried first. With 500 streams of one namespace it took 4.1 to 4.5 s of processor time, against 3.4 to 3.8 now that such a stream needs one only after a silence.

The two tests in that file show it.
