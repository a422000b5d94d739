# Writes made by exit handlers were dropped in Python

Scripts: `python-exit-handlers-drop-writes`
State: fixed

A model that tested the clients found it. A logging handler gave a writer 200 records as `logging` flushed it at exit. With the node frozen, none was saved and the program exited 0.

The only wait was an `atexit` handler, and those that were registered before it run after it.

The native part now waits once more at the very end of the interpreter, when no Python code is left to run. A `multiprocessing` worker, which never gets there, waits after its last thread has ended.
The tests are `test_writes_of_a_later_exit_handler_are_saved`, and the case "in a worker's thread" of `test_a_program_that_ends_saves_its_writes`.
