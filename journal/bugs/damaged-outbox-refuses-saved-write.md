# A damaged copy in the outbox had a saved write refused

Scripts: `damaged-outbox-refuses-saved-write`
State: fixed

A model that tested 0.6.0 found it. A bid was saved, its answer was lost, and one bit of its file changed. After a restart, `client.recovered` gave `refused: bad_signature` under the bid's ID, with altered data. A program that bids again is then in the log twice.

TypeScript took any stored copy that decodes for a sound one. It now checks the signatures of each, with its spare and its parts. A copy that fails is `unknown` and has no `data`, as one that is cut short always was.

The test is "a stored write with any bit changed is unknown, and has no data". The outbox's format is the same. `connect` checks one signature for each write that was left.
