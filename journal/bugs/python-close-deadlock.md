# Closing a Python reader while it raised froze the interpreter

Scripts: `python-close-deadlock`
State: fixed

A model that tested the clients found it. Half of the programs that closed a client from another thread, while a read error was being raised, stopped for good.

The exception was made under the reader's locks, and making one lets other threads run. The other thread then waited for those locks while it held the interpreter's.

An error is now a plain value until its task has ended, and becomes an exception with no lock held. The test is `test_a_reader_may_be_asked_for_its_cursor_while_it_raises`.
