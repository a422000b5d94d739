# `export` gives up while a large lot is trimmed steadily

Scripts: `export-fails-under-steady-trims`
State: open for lack of time

A model that tested the fix for `export-without-its-first-bids-verifies` suspected it. With 200,000 bidders and a trim every 10 ms, 30 of 30 exports exited 4. With one every 100 ms none did. No wrong file is written. 0.3.0 passes the script, so that fix caused this. It stays, since an export that verifies with bids cut out is worse.

An export may now start only where its own policy allows. The command fetches the policy first, and by the time that it has a long one, a later trim has raised the floor. It tries eight times.

Left to try: fetch only the policy entries that are new at each try, or open the read before the policy.
