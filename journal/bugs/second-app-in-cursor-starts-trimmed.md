# A second app's first read fails on a trimmed lot if its cursor file is shared

Scripts: `second-app-in-cursor-starts-trimmed`
State: open

A model that tested the fixes to readers of apps found it. A first read starts at the earliest kept entry of each namespace, and two apps may keep their places in one file.

One job had saved its places. A second job, for another app, then ran for the first time with the same file. One of its lots had been trimmed before. It exited 5, gave none of the ten kept bids, and advised reading from the earliest, which it had asked for. It showed in every run, and not with a file of its own. 0.5.0 gives all ten.

`read_app` in crates/client/src/app_reader.rs passes `!places.is_empty()` to `starts` as `has_run`. So another app's places pass for those of a consumer of 0.5.0, and every lot with kept entries is owed from entry 1.

Also look at a program that gives `read_app` a place for only some lots of an app with a retention, and at TypeScript.
