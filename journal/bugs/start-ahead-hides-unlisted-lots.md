# One quiet lot makes a job with `--from N` drop every lot whose listing was trimmed

Scripts: `start-ahead-hides-unlisted-lots`
State: open

A model that tested the fixes to readers of apps found it. docs/cli.md promises that with `--cursor` an entry is never skipped.

A job ran `pipe --app house --from 5 --cursor places`, with a file of its own. One lot had fewer than four entries. The catalog was trimmed after the job had read it all. The next two runs gave none of the other lot's ten new bids, and the job exited 0 with no note. It showed in 2 of 2 runs, and not when both lots had passed entry 5. 0.5.0 misses them too.

`read_app` in crates/client/src/app_reader.rs takes any unlisted place that `is_ahead` for another app's mark. But `meet_listed` gives that same form to a lot that has not reached `--from N`. One such place makes `are_all_ours` false, so no unlisted lot is opened.

Also look at the same rule in TypeScript, and at a recovery that takes listings.
