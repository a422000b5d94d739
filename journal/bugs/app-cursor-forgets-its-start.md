# An app's cursor forgets where `--from next` began

Scripts: `app-cursor-forgets-its-start`
State: fixed

A model that tested the command line found it. `read --app shop --from next --cursor place --follow` is stopped before its first entry, and five writes are saved. The next run exits 0 with none of them. A read of one namespace gives all five.

From reading, the starting places reach the file only with the first batch or at a clean end, and an empty file counts as a first run. So an app that had no namespace yet loses entries even after a clean end, which `--empty` shows.

A reader now gives its starting places at once, in a batch with no entries, and a run never leaves the file empty.
