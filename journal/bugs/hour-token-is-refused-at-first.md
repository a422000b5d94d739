# A new token of a whole hour was refused at first

Scripts: `hour-token-is-refused-at-first`
State: fixed

A model that tested the clients found it. `keelway token --expires 1h` gave a token that was `token_expired`, and worked a moment later.

Signers allow an hour past their own clock, and a leader allowed the same past its committee's time, which trails.

A node now allows 5 s more. Shortening the token in each signer would have missed released clients, and those that take a time from the caller. Leaders of 0.6.0 still allow none.

The cost is that a token can last 5 s over the hour. The test is `a_token_of_a_whole_hour_works_at_once_though_its_signers_clock_is_a_little_ahead`.
