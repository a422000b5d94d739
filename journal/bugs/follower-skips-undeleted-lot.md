# A running follow of an app never reads a lot whose deletion a recovery lost

Scripts: `follower-skips-undeleted-lot`
State: open

A model that tested the core found it. A reader of an app gives each entry after its place, and reports a namespace that it cannot read.

A lot was deleted while `pipe --app --follow` ran. A recovery lost the deletion, `ns resume --app` resumed the lot, and it saved 5 bids. The follow gave none of them in 15 s, said nothing, and went on giving another lot's bids. It showed in 3 of 3 runs, and in one run with a group whose own committee survived. Without the deletion all bids came.

`Part::step` ends for good at `Deleted` (`crates/client/src/app_reader/part.rs`), and the namespace stays in `AppReader::opened`. Nothing opens it again when a later era begins. The catalog has lost nothing, so its follow does not fail either. `sdk/typescript/src/app-reader.ts` also drops a deleted namespace, but was not run.
