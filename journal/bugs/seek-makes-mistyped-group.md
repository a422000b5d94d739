# A seek made a mistyped group, and moved nothing

Scripts: none
State: fixed

A model that tested 0.6.0 found it. `pipe --group boosk --seek …` exited 0, and `books` stayed where it was.

A seek creates its group, as a worker does, so that a job can hand its cursor over to a group. Nothing told that from a slip.

The command now exits 5 unless the group exists or `--new` is given. The SDKs' `seek` still creates, since a program gives `seek` and `join` one name.

The test is `a_seek_begins_a_group_only_if_asked_to`. It costs one query.
