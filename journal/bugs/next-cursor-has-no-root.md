# Cursors from before the first entry were wrong

Scripts: `next-cursor-has-no-root`, `future-start-false-alarm`, `earliest-cursor-trimmed`, `earliest-follow-fails-on-trim`
State: fixed

Models that tested the clients and the connectors found four cases, all of a place that was handed out before it was known.

- A Rust or Python cursor from `next` had no root, and resumed on a restored network's other history in silence. It now takes the root from the first head, or from the first page if that is in hand.
- A start past the log's end gave a cursor that was later taken for proof of lost entries. Such a cursor now ends in `:ahead`, and resumes as a plain start. An event stream sends no ID until its place exists, so a browser comes back with its `from`.
- TypeScript gave the place 0 for `earliest` before it knew the floor, and that could never be resumed. It now finds the first entry before the read resolves, as Rust does.
- A Rust follow from `earliest` moved only as far as its first head, and then failed on the same trim. A floor past that head now makes it ask for a later head first. Believing the floor outright would let a node silence a follow for ever.

The tests are `crates/protocol/tests/client/places.rs` and `conformance/test_places.py`.

Clients of 0.3.0 cannot parse an `ahead` cursor. TypeScript's `earliest` and `last` cost one more round trip for each namespace, 16 at a time.
A follow from a number that is inside the log has no root until its first entry, and has seen nothing that a root would protect.
