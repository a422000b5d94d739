# Ctrl-C in Python's `read_app` or `join` loses a batch

Scripts: `ctrl-c-skips-batch`
State: fixed

A model that tested apps found it. Of 40 interrupted readers of an app, 21 had a cursor past a batch that the loop never got. Of 40 workers that went on after the interrupt, 3 committed such a batch.

It is [the fault that single readers had](python-ctrl-c-skips-entry.md). The native call has moved the place by the time that Python runs the handler, and the exception discards the batch.

A batch now stays in the native part until the step of a `for` loop takes it, as an entry does. Until then no place moves, and a worker commits nothing.
