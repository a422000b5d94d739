# Forgetting the IDs of trimmed writes

**Problem.** Every entry left 48 bytes of ID on each member for good, and they counted against the app's ticket. So a log with a retention stopped after about 40,000 lines on a ticket of 2 MB, and no trim or deletion helped ([the script](bugs/trimmed-lines-use-up-ticket.md)). At the auction's rate the IDs alone take 166 GB a day.

An automatic ID holds its deadline, so its write cannot land again once that has passed. The danger in forgetting it is a wrong answer: the accept function calls a saved write `Expired`, and its sender writes it again under a new ID.

## When they stop counting

| Option | Verdict |
|---|---|
| When they are forgotten, at once after their deadline | The count is exact. But a retry that comes a little late loses its number, and a fast log still fills a small ticket within one deadline |
| At the trim, and they are forgotten an hour behind the last trimmed entry | It needs no clock and no leniency. But an idle namespace keeps its last hour for ever, uncounted, so an app could fill a disk by using one namespace after another |
| **At the trim, and they are forgotten an hour after their deadline by the committee's time** | Chosen. What does not count is bounded by about 80 minutes of the app's writes |

A named ID is now charged when it is written, since a trim does not know how many it passes.

## Members forget at different moments

An entry in the committee's log could make them forget together, but it would need its own row, its own step in catch-up and its own place in backups, as [the floor](agreed-floor.md) did. These rules need none.

- A leader answers `Forgotten` for an old ID of a trimmed entry, even if it still has that ID. Otherwise followers could not sign its batch. It calls a write `Expired` only if its own disk has forgotten nothing of that time.
- A member forgets only what is old by [its own clock too](bugs/log-time-ahead-forgets-new-writes.md).
- Each disk records up to where it has forgotten, and a copy carries that. The receiver replays entries whose predecessors are gone, and would otherwise reject them.
- A member that checks an old batch after a copy signs no verdict on an ID that it lacks. The exception is an ID that was old even then, or a stranger could keep batches unsigned while the leader's cleaner lags. If that ID was of a kept entry, the member signs a root that is not the leader's, for which nobody is waiting an hour later.
- Clients of earlier releases get `Unavailable`, so their outcome is `unknown`.

## What is weaker

- An ordered writer names its last saved write however long it has been idle, and gets `Forgotten` once that is trimmed and old. The clients then sign the same ID again without it. A writer of an earlier release fails, and the program must open a new one.
- Catch-up checks that a copy has an ID for each trimmed entry. It can now do so only past the forgotten ones, so a named ID that its source had lost down there would [go unnoticed](bugs/copy-lacks-a-named-id.md).
- A new backup proved by those IDs that it continues an old one. Once they are gone, it needs the same era, and the old one's last ID if that remains.
- A write that never landed is `Forgotten` too, and not `Expired`, if its deadline lies among the forgotten ones. `keelway fate` then searches what is left of the log.
- A client whose clock is over an hour behind signs such deadlines, and used to learn the time from the refusal. Rust now asks for a certified time first, as TypeScript did already. A Rust or Python client of an earlier release cannot write if its clock is behind by more than both an hour and what the log keeps.
- What earlier releases counted for trimmed entries stayed counted, until 0.7.0 [counted afresh](bugs/upgraded-ticket-still-counts-trimmed.md).

## Wrong guesses

- The first rule called every unknown old ID in a trimmed log `Forgotten`. Two traps about clocks that jump showed that slow clocks depend on `Expired`.
- To spare idle writers, a leader first let an automatic write pass a forgotten predecessor, since its signer must long have known that one's fate. A writer that was cut off for hours had not, and [skipped a line](bugs/forgotten-predecessor-lets-writer-skip.md).
- I first meant followers to be lenient with any batch that is old by their own clocks. A clock that is behind would then have rejected a committed batch.
