# Repeating `node retire NAME --wait` retires the replacement of that name for ever

Scripts: `repeated-retire-takes-the-replacement`
State: open

A model that tested the operator's tools found it. docs/operators.md lets a replacement take a retired node's name, and has operators run `node retire --wait` before they stop a node. crates/ops/src/roster.rs says that each change is safe to repeat.

An operator retires n4, adds its replacement as n4, and repeats the command with `--wait` before it stops the old host. The command prints "n4 is retired" again and exits 0, but has retired the replacement, which cannot be undone. It showed in 2 of 2 runs, and not when the replacement had another name.

`find` in crates/ops/src/roster.rs silently prefers the node that is not retired. `survey::find` asks for a key in such a case, and `ok-to-stop` takes the name for both.

From reading, the wait is then for the wrong node, so the old one may be stopped while it holds seats. `node drain` uses the same look-up, and `Inquest::find` does the like for `--lost` and `--at`.
