# Unsigned messages of 8 MB took hundreds of MiB once they were decoded

Scripts: `unsigned-message-swells-in-memory`
State: fixed

A model that tested a node's memory found it. Eight creations, each with eight million one-byte changes, took a node past 1.5 GiB. Their form was checked only after they were decoded.

Every list in a request whose items take much more memory than bytes now has a bound in its decoder: changes, settings, sites, a founding's committees, and a recovery call's prefixes and rotations. The first three are bounded at 32, above their limits, so that a near miss still hears `malformed`. TypeScript refuses a longer list itself.

A cap alone is no cure, since a well-formed creation still takes several times its encoding. `Write::memory_bytes` says how much, for budgets to charge.

The tests are in `crates/format/tests/swelling.rs`.
