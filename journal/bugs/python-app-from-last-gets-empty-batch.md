# In Python, a read of an app from "last" now begins with an empty batch

Scripts: `python-app-from-last-gets-empty-batch`
State: fixed

A model that tested the clients found it, and no release had it. A program of 0.5.0 should run on, or have a step in the changelog.

`read_app(app, start="last")` first gives a batch with no entries, so `batch.entries[-1]` raises. Under 0.5.0 the first batch had the entries. Only Rust's and TypeScript's comments say that a batch may be empty.

A read from `last` gave its starts at once, before any page had come. They now [wait for the entries](quiet-first-read-stores-no-start.md), if any are owed.

The test is `test_an_app_that_is_read_from_last_begins_with_its_entries`.
