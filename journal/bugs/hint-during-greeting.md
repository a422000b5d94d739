# A hint during the greeting fails the connection

State: open for lack of time

A model saw it while it mended the false gateway of `conformance/test_hints.py`. When that gateway sent a hint before the greeting had ended, the Rust and Python clients failed to connect. No real node has been seen to do so.

From reading, `Hints::hear` should ignore hints until the link is up. There is no test yet.
