# Ctrl-C in a Python reader lost an entry

Scripts: `python-ctrl-c-skips-entry`
State: fixed

A model that tested the clients found it. Of 82 interrupts that came inside the reader, 66 left the cursor past an entry that the program never got.

Python runs signal handlers when a call returns. The native call had moved the cursor by then, and the exception discarded its entry.

Waiting now only brings a page into hand, and moves no cursor. The entry is taken by the step of a `for` loop and returned at once, and Python runs no handler between those two.

The tests are in `sdk/python/tests/test_interrupts.py`, for both kinds of loop. A handler can still raise in the program's own code, such as just after its own call of `next`.
