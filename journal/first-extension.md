# The leader guards a first extension

## The problem

A namespace closes at the later of `close_at` and its last data's time plus the extension. The stored rule counts only data after the first entry that set an extension, and logs have been judged by it, so it cannot change.

Clients made up for that with a second entry, which moved `close_at`. Between the two entries the lot could close. A write over HTTP, a proposal, and bytes that were submitted again got no second entry at all. A record of clients under faults showed 168 lots that closed early after an `extend` that was `saved`, and no other kind of violation. Five scripts came from the patches around that second entry.

## The design

The leader knows the last data's time. Where the stored rule leaves that data uncounted, it takes no setting that would close the namespace before that time plus the extension. It answers `not_yet: closes_early` with the `close_at` that would do. Followers and auditors do not apply the rule, so stored logs replay as before.

A client sends the same settings with that time, under the same ID. So one entry holds both, and a delayed copy of the first try cannot land beside it.

| Case | What happens |
|---|---|
| A bid lands between the answer and the second try | The leader names a later time. The client then adds twice what the time has grown by, at most 10 s, so a busy lot cannot outrun it. A quiet lot gets the exact time |
| A gateway lies about the time | The answer is not certified, and the client signs it with an admin's key. So it first reads the proved policy, and signs only a time that is later than the present one and at most an extension and that slack from the head |
| The call is repeated under its ID | The committee says `conflict`, since the entry has one more field. The client reads that entry, and sends its content if it is the call's own with a time that a leader can have named |
| Owners have signed the bytes | They cannot be changed. `submit` with an admin's key sets `close_at` first. Any other key is told the time, and nothing is saved |
| A client of an earlier release | It cannot decode a new reason, and would drop the connection. A node sends `closes_early` only on a connection that has announced it, and otherwise `not_entitled`, since nobody has the right to make that change |

## What else was weighed

- **A new kind of entry** whose extension counts earlier data. Every reader of 0.5.0 would stall at it.
- **Answering every socket with `not_entitled`**, and having new clients work the time out. That keeps the arithmetic in two clients, and needs the last data entry, which may be trimmed.
- **Moving `close_at` back** when the extension is shortened, as the second entry did. One entry has no room for both the time that was asked for and the time that is needed, so the leader would have to guess the first. The time now stays, and the command line says so when it sets it.

## Limits

The second try [names its reading](ordering-sweeps.md), so it overwrites no `close_at` that has landed since. A second call that reuses an ID with an earlier `close_at` is taken for a repeat, if the leader would have moved its time too.

The simulator's judge holds every storm's log to the rule, and the traps in `rooms.rs` fail without `extensions-cover-earlier-data`.
