# One site holds majorities if its operators type its name in different letter cases

Scripts: `site-spellings-share-a-majority`
State: open

A model that tested the operator's tools found it. docs/operators.md promises that no site holds a committee's majority, given enough sites. Each operator types its own `--site`.

Five founders are at three sites. Three type `fra`, `FRA` and `Fra`. Nothing warns of it, and after 30 s of reviews five committees have two or three members there. It showed in 2 of 2 runs. With one spelling, none has.

crates/roster/src/placement.rs compares sites byte for byte, although nodes' names are compared in any letter case. The manual does not say that a site's spelling must be exact.

From reading, a space before or after the name also makes a new site, since `is_text` in crates/roster/src/fold.rs allows it. Look also at a namespace's `--sites`.
