# A first `--extend` that is corrected or taken back still kept the lot open

Scripts: `corrected-extend-keeps-lot-open`
State: fixed

A model that tested the clients found it, and no release had it. A namespace closes at the later of `close_at` and its last data's time plus the extension, and `ns set` "changes the settings that are given, and no others".

A lot closes in 5 s and has a bid. Its owner sets `--extend 2h`, and at once `--extend none`. Each command prints one saved entry. The lot then takes bids for two more hours. The same follows a correction to `--extend 2s`. Under 0.5.0 it closes at the owner's time.

[The fix for earlier data](late-extend-ignores-last-bid.md) overwrites the owner's `close_at` with the last data's time plus the extension, in `crates/client/src/extension.rs` and `sdk/typescript/src/extension.ts`. The command does not say so, and no later change of the extension moves it back.

An adjustment is now named `extension/N`, after its own number, so the log still shows the owner's time. After each change of the extension or of `close_at`, the client sets `close_at` to the later of that time and the uncounted data's extension, which may move it back. Once later data exists, that entry expects no number, or a busy lot would never let it land. It can then overwrite a `close_at` that another admin sets in the same round trip.

It costs a read of the policy after each such change. The test is `test_data_from_before_the_first_extension_counts_through_later_changes`.

## Since the leader guards the setting

The second entry is gone, and with it the log's record of the time that was asked for. [The one entry](../first-extension.md) sets `close_at`, the command says so, and that time stays until somebody sets another. The script demanded that `--extend none` move it back unasked. It now demands that the first command say that it moved the close, and that the lot close at the owner's time once the owner gives it again.
