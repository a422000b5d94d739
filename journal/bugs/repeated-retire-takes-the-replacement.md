# Repeating `node retire NAME --wait` retires the replacement of that name for ever

Scripts: `repeated-retire-takes-the-replacement`
State: fixed

A model that tested the operator's tools found it. docs/operators.md lets a replacement take a retired node's name, and has operators run `node retire --wait` before they stop a node. crates/ops/src/roster.rs says that each change is safe to repeat.

An operator retires n4, adds its replacement as n4, and repeats the command with `--wait` before it stops the old host. The command prints "n4 is retired" again and exits 0, but has retired the replacement, which cannot be undone. It showed in 2 of 2 runs, and not when the replacement had another name.

The look-up silently preferred the node that was not retired. So did `node drain`, and `--lost` and `--at` of `recover plan`.

All of them now print the keys and do nothing. `retire` and `drain` first narrow the choice to the signer's own nodes. A key's text is never taken for a name: a node that was named like another's key had kept `ns move` from naming that one at all.

The cost is that a replacement which took its predecessor's name is drained and retired by its key. The tests are in `crates/keelway/tests/operators/names.rs`.
