# A key that a list repeated broke a retry, and could stop a revocation

Scripts: `repeated-key-breaks-retry`, `repeated-key-stops-revocation`
State: fixed

A model that tested the clients found it. Python revoked a list that named one key twice, and was told `saved`. The same list and ID on the command line got `refused: conflict`. Only the command line dropped repeated keys, so it signed another change.

The first fix had the command line keep them too, and a model that tested that fix showed it to be the wrong way round. A revocation is always taken only if it takes something from half of the keys that it lists. So in a full policy, one that named its key three times was answered `over_quota`. The SDKs had always had that fault.

Every client now drops repeats. `test_the_command_line_retries_a_change_whose_list_repeats_a_key` in `conformance/` shows it. Six older tests had made their long lists of one key, and now use different keys.

A list with repeats that an SDK of 0.3.0 saved under a name is a `conflict` when it is sent again.
