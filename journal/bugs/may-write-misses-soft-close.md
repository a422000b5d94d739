# `may-write` exits 0 after a soft close whose last data has been dropped

Scripts: `may-write-misses-soft-close`
State: fixed

A model that tested the soft close found it. The last bid ages out or is trimmed, the namespace closes, and a key is granted. `may-write` then exits 0 with "yes, unless the soft close had come", while the write is refused as closed.

From reading, the client bounds the dropped data's time by the next policy entry's. The answer is right again one extension after that entry.

No certified entry holds the dropped time, so the client cannot know. The fault was to count that as a yes. `may-write` now exits 5 with `maybe_closed`, and the proxy, the admin port and Python's `may_write` for the next entry answer false.
