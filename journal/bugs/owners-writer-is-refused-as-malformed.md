# TypeScript gathered for joint owners, who cannot sign a batch

Scripts: `owners-writer-is-refused-as-malformed`
State: fixed

A model that tested 0.6.0 found it. An ordered writer with a list of keys ended with `refused: malformed` as soon as it had a backlog.

A batch has one signer, and the writer gathered whatever its key was. It now does not ask for batches if it signs as the owners. Rust's writer always has one key.

The test is "joint owners' writes are saved singly". Such a writer is as fast as one in a namespace without batches.
