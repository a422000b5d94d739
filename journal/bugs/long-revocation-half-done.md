# A change of several entries had no true outcome or ID

Scripts: `long-revocation-half-done`, `fate-of-half-a-change`, `long-grant-ids-differ`, `old-set-repeat-lands-again`
State: fixed

Models that tested the clients, the connectors and rights each found one side of it. A revocation of 20,000 keys was `unknown`, its retry was `saved`, and 3,616 keys could still bid.
`keelway fate` said "saved" of a change that had stopped half way. A grant that TypeScript had saved was saved again in part by Python.

The change's ID belonged to its first entry, an outcome carried the bytes of one entry, and each client named the later entries in its own way.

The ID now belongs to the last entry, which goes out only when the others are saved. The earlier ones are named after the ID's printed form in every client.
A copy of the last entry that cannot land goes first, so that an ID which is taken adds nothing to the log. TypeScript signs all entries at the call, and keeps them as one value in the outbox and in `write`.
In Rust `write` is that copy, so submitting it says `Saved` only of the whole, and `change_all` under the ID finishes the change.

A model that tested the fixes found that a repeat whose last entry was saved still sent its earlier ones. An `ns set` of 0.3.0, repeated under its name, so set an old retention again and dropped saved bids.
Once the last entry is saved, the earlier ones are now only asked about, and one that is missing is a conflict.

The tests are `conformance/test_changes.py` and `sdk/typescript/test/parts.test.ts`.

It costs one more round trip and one more entry's bytes for each such change. One that 0.3.0 saved or began under a name is refused as a conflict when it is repeated under that name.
Leaving the ID on the first entry was not possible, since nothing there says that more entries follow.
