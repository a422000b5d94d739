# Two founders could have names that differ only in case

Scripts: `founders-differ-in-case`
State: fixed

A model that tested the operator's tools found it. With founders named node1 and Node1, commands that named one acted on the other, and one could never change its address.

Founding compared names exactly, and every look-up ignores case. `network found` now refuses such a pair. A network that has one already still opens, and its nodes can be named by key or renamed.

The test is `names_that_differ_only_in_case_are_one_name` in `crates/node/src/founding.rs`. The fix costs nothing.
