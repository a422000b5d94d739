# In Python, a read of an app from "last" now begins with an empty batch

Scripts: `python-app-from-last-gets-empty-batch`
State: open

A model that tested the clients found it, and no release had it. A program of 0.5.0 should run on, or have a step in the changelog.

`read_app(app, start="last")` first gives a batch with no entries, so `batch.entries[-1]` raises. Under 0.5.0 the first batch had the entries. Only Rust's and TypeScript's comments say that a batch may be empty.

`read_app` sets `tells_at_once` for `Last`, and no page has come by the first poll.
