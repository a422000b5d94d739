# How Python's calls end

In 0.2.0 the Python package undid the Rust client's promises. Scripts that used it as new users would showed four faults. `asyncio.gather` reordered 4 writes
in 5,000. A program exited with 0 and up to 6,944 of 10,000 writes unsaved. A `flush` hung after one that had timed out. `close` left merged readers running.

They had two causes. A call was a Rust future that did its work only while Python polled it, so the scheduler decided the order, and a cancelled call could be
half done. And nothing owned the open work: readers were tracked by their Python wrappers, which `merge` dropped, and writes were not tracked at all.

## Decisions

**A call takes its write, and a task only waits.** `AsyncWriter.write` is now a plain function that returns a coroutine. An `async def` would take the write at the
task's first step, so a task that is cancelled before that step would leave a gap. The other choice was to fail the writer when a write is cancelled. That makes
every time-out on back-pressure fatal, and 0.2.0's manual already said that cancelling stops only the wait. A queue of our own was planned too, and dropped once
the Rust writer took writes at the call.

**Each open write holds its session.** So the session can be found at exit even if the program has dropped its client. `close` raises a writer's failure that no
call has raised. It does not raise the failure of a single write whose wait was cancelled, because the caller may since have retried that write by its ID. That
one is printed. An `atexit` handler cannot change the exit code, so a program that never closes gets the message and exit 0. The workers that `multiprocessing`
forks skip `atexit`, and needed a handler of their own.

**A read with an end fails when its client closes.** In 0.2.0 it just stopped, so `list(reader)` after the `with` block gave a short list and no error.

**A forked child still gets an error.** A new Tokio runtime would be easy, but the pool that signs is global, and its threads do not survive a fork.

**One namespace's error is still raised by default.** Logging it and going on would let a follow lose a lot for ever with only a line in a log. The error now names
the namespace, the others go on if the loop does, and `on_error` takes it in place of the loop.

## Cost

This is the client's processor time in microseconds, with release wheels, 256-byte payloads and three local nodes. Each figure is the median of seven runs taken in
turn. The host had a load average of 55 from other builds, and single runs differ by up to a quarter.

| | 0.2.0 | With these changes | And with `mimalloc` |
|---|---|---|---|
| An ordered write | 31.5 | 32.9 | 28.3 |
| The same in asyncio | 32.7 | 34.6 | 28.4 |
| A single write among 1,000 gathered | 57.8 | 58.6 | 55.7 |
| An entry read | 2.5 | 2.4 | 2.5 |
| The same in asyncio | 3.7 | 2.5 | 2.7 |

The bookkeeping made writes about 5% dearer. The first guess was the task that each write made, but leaving it out when there is room gained nothing that could be
measured. A profile showed the C allocator at 7%, and replacing it paid for the bookkeeping. Reads gained because an entry of the page in hand needs no task.

Resuming 5,000 namespaces took 69 s of processor time, because each read parsed the whole cursor. The last cursor is now kept parsed, and compared by its bytes:
a file's time and size can repeat between two quick saves. One by one, the reads take 4.4 s, of which 2.8 s is opening them. As one list they take 0.25 s.
