# A lot that is down when a job begins from `next` is later given whole

Scripts: `lot-down-at-next-replays-history`
State: open

A model that tested the clients found it. An app's first read fixes its start in each namespace.

A lot's committee is down during the first run of `pipe --app --from next --cursor`, which exits 4. The next run exits 0, and gives the lot's 20 old bids with the one that is new.

`Client::starts` gives that lot the place 0 and `Leeway::AsOf`. The cursor file gets the place, and the leeway stays in memory.
