# Four small slips of the command line and TypeScript

Scripts: none
State: fixed

A model that tested the clients suspected them by reading, and a test showed each.

| Slip | Cause | Fix |
|---|---|---|
| `KEELWAY_TOKEN` beat `--key` | The token always won, wherever it came from | The flag beats the variable |
| The proxy answered a large body or a bad query in plain text | The HTTP library answered before the handler ran | The handler takes the rejection, and answers in JSON |
| The proxy's `GET` failed after a trim | It started at 1, where `read` starts at `earliest` | It starts at `earliest` |
| `folderStore` kept the drafts of killed processes for ever | Only a failed write deleted its own | Connecting deletes those that are over ten minutes old |

The tests are `a_key_that_a_flag_names_beats_a_token_in_the_environment`, `the_proxy_signs_only_for_the_bearer_of_its_token`, and the last in `sdk/typescript/test/store.test.ts`.
