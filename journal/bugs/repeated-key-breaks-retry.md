# The command line could not retry an SDK's change whose list repeated a key

Scripts: `repeated-key-breaks-retry`
State: fixed

A model that tested the clients found it. Python revoked a list that named one key twice, and was told `saved`. The same list and ID on the command line got `refused: conflict`.

Only the command line dropped repeated keys, so it signed another change. It now keeps the list as given, but for `invite`, which prints one invitation for each key. Dropping repeats in the SDKs would have taken the same rule in two more places.

`test_the_command_line_retries_a_change_whose_list_repeats_a_key` in `conformance/` shows it. A repeated key now takes an item of the policy's pool, and a command that 0.3.0 saved under a name is a `conflict` until the repeats are taken out of its list.
