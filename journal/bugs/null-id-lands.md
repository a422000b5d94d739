# Three commands reported a sent change as never sent, or not at all

Scripts: `null-id-lands`, `submit-ignores-first-signal`
State: fixed

A model that tested the clients found both. With the answer lost, `submit`, `app revoke` and `ns create` printed `unknown` with a null ID, which the manual defines as never sent. On SIGTERM, `submit` and `ns create` died with no result. Each change had landed.

A report printed only an automatic ID, or a name that the user had given. It now falls back on the write's own printed ID, and advises a plain repeat where the command has no `--id`. The two commands now defer the first signal, as the other changes do.

The test is `a_stopped_submission_or_creation_answers_and_every_sent_change_has_an_id` in `crates/keelway/tests/cli/signals.rs`. The fix costs nothing.
