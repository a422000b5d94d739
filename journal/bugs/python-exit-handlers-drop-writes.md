# Writes made by exit handlers were dropped in Python

Scripts: `python-exit-handlers-drop-writes`, `worker-thread-drops-writes`, `destructor-write-panics`
State: fixed

A model that tested the clients found it. A logging handler gave a writer 200 records as `logging` flushed it at exit. With the node frozen, none was saved and the program exited 0.

The only wait was an `atexit` handler, and those that were registered before it run after it.

The native part now waits once more at the very end of the interpreter, when no Python code is left to run. A `multiprocessing` worker, which never gets there, waits after its last thread has ended.
The tests are `test_writes_of_a_later_exit_handler_are_saved`, and the case "in a worker's thread" of `test_a_program_that_ends_saves_its_writes`.

A model that tested the fixes found two more cases, which that test now has. A worker's thread that was the first to connect came after the worker's handlers had run, so such a client now starts the last wait itself.
And a `str` that a destructor wrote at exit met a panic, because the payload was first tried as bytes, and no error can be made by then. Its type is now looked at first.
