# A lot that is down when a group begins can lose later bids without a word

Scripts: `lot-down-at-start-hides-later-trim`
State: open

A model that tested the fixes to consumers found it. The first read fixes its start in each namespace, and a trim that passes it is reported.

A following worker began while one lot's committee was down, and was slow with a batch of another lot. The committee came back, 10 bids were saved, and 6 of them were trimmed. The worker gave the other 4, and neither it nor `--lag` reported a loss. It showed in 3 of 3 runs. The control, with no outage, gave all 10. Release 0.5.0 has it too.

A lot that does not answer gets `Leeway::Older(ANY_SIZE)`, so its start may pass any trimmed entry, however new (`crates/client/src/app_reader/starts.rs`). That lasts until the lot's first batch, or until a worker is dropped. A worker with a batch in hand does not try the lot again, so a webhook that is down keeps the gap open.

Readers with no group, and `starts` in `sdk/typescript/src/app-starts.ts`, have the same rule. From reading, a look that times out on a thin link is enough.
