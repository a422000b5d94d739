# Closing a Python client makes follows of apps and groups raise

Scripts: `python-close-fails-app-follow`
State: fixed

A model that tested the clients found it. Follows from `read_app` and `join` raised `Closed` when the client was closed, where a follow from `read` just ends. No entry was lost.

Only the plain reader knew whether it follows. Batches now know it too, which costs nothing.

The test is `test_closing_the_client_ends_only_follows_of_apps_quietly` in `sdk/python/tests/test_interrupts.py`.
