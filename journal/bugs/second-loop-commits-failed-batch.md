# A second loop over a Python worker commits the batch that failed

Scripts: `second-loop-commits-failed-batch`
State: fixed

A model that listed the known faults found it. A program caught an exception from its `for` loop, and looped over the same worker again. None of the failed batch's five bids was given again, to that worker or to the next.

Asking for the next batch committed the last one, even if a new loop asked.

Each `for` or `async for` now gets an iterator of its own. If another one asks, or a plain `next`, the worker puts its batch back and reads again from the committed places. One that keeps its own places is asked for them anew. Handing out the same batch again would have been simpler, but would book it twice if the program had stored it before a `break`.

The cost is that a program which takes each batch with a new loop never commits. It must use `next(worker)`.

Leaving a loop closes TypeScript's worker, and the proxy commits only the turn that is named. Rust cannot see a loop, so it has `put_back`. A reader of an app commits nothing.

The tests are in `sdk/python/tests/test_loops.py`.
