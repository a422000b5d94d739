# Closing a Python client makes follows of apps and groups raise

Scripts: `python-close-fails-app-follow`
State: open

A model that tested the clients found it. When a Python client is closed, a follow ends, and only other reads raise `Closed`.

Follows from `read_app` and `join` both raised `Closed` in their threads when the main thread closed the client, in 6 of 6 runs. In the control, follows from `read` ended with no error. No entry is lost.

`Turns::next` waits through `Session::ask`, which turns every closing into `Closed` (`sdk/python/src/apps.rs:120`). Only the plain reader asks whether it follows, in `Source::end_with_client`.

`async for` takes the same path. A watch from `closing` was not tried.
