# The proxy collects bodies outside its budget

Scripts: none
State: fixed

A model found it by reading, after the same fault in nodes. The proxy kept each chunk of a body until it had them all, and each chunk keeps a whole buffer of its connection's. The budget counted only the body's length.

Chunks are now copied into one buffer as they come. The test is `no_chunk_of_a_body_is_kept` in `crates/keelway/src/commands/proxy/call.rs`.
