# After the upgrade, a group of 0.5.0 fails on a lot that had aged out before it began

Scripts: `upgrade-stops-group-at-dormant-lot`
State: open

A model that tested upgrades found it. The changelog promises that cursors and groups of 0.5.0 still open, once they have been run to their ends.

A lot with `--max-age` holds no entry when a group and a cursor file first read its app. Both run to the end under 0.5.0. The nodes are upgraded, and the lot takes one bid before the consumers start again. Each then exits 5 with "entries below 3 were trimmed", at every run, and does not give the bid. That bid ages out unless somebody seeks in time. It showed in 3 of 3 runs. It does not show if either release makes all the runs.

## Cause

It came with the fix of `upgrade-skips-trimmed-new-lot`. 0.5.0 stored no place for a lot in which nothing was kept. `Client::starts` in crates/client/src/app_reader/starts.rs takes any such lot that has a kept entry now for a new one, which is owed from entry 1.

A lot whose first entry is older than one of the consumer's places is not new, and could start at its floor. From reading, the changelog's fifth step has the same effect in each dormant lot to which it adds an entry.
