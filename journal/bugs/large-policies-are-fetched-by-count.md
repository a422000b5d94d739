# Large policies were fetched as many at a time as small ones

Scripts: `many-bidders-stop-typescript-closes`, `one-ban-holds-every-lots-bidders`
State: fixed

A model that tested the clients found both. With 50,000 bidders, a TypeScript worker with `closes` lost its lease over and over, since its renewal waited behind up to 1,024 whole policies. One ban in 64 such lots took 1.4 GB.

Both were limited by the count of policies, and not by their size, which nobody knows beforehand.

Each policy is now reckoned as large as the recent ones, and the first as large ones. So four are fetched at first, two of the largest, and soon as many small ones as before. TypeScript does so for all of a client's policies (`policy-turns.ts`), and lets all go if no page has come for 3 s, so that committees which are down hold up no others. Rust does so for an app's sweeps and handovers (`client/src/app/turns.rs`).

It costs a sweep of small lots about three round trips at its start. A run of large policies that follows many small ones still comes at once, the first time.

The tests are `large_policies_take_the_turns_of_many_small_ones` and "large policies are fetched few at a time".
