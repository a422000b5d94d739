# A refused `ns set` made a private lot public

Scripts: `refused-set-makes-public`
State: fixed

A model that tested the clients found it. `ns set --public --close-at WHEN` on a closed lot printed only `refused`, and anybody could then read its bids.

Each setting is an entry, `--public` went first, and only the failure was reported.

The settings that let strangers in now go last, in `ns create` and in proposals too. Those that shut them out stay first: a model that tested the fix saw a refused `--public=false` leave a lot public. If it is the last entry that is refused, that is found out first, and nothing is saved. When a change of several entries fails, the command says that those before the failure stand. No entry can hold several settings, so they cannot be made atomic without a new format.

The test is `a_refused_setting_lets_no_stranger_in` in `crates/keelway/tests/cli/repeats.rs`. The entries of one command have another order than in 0.3.0.
