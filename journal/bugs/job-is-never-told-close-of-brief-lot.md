# A worker that does not follow is never told a soft close, if entries age out within the extension

Scripts: `job-is-never-told-close-of-brief-lot`
State: open

The model that fixed [the same for follows](aged-lot-is-never-told-closed.md) found it. It needs a `--max-age` that is less than 5 s longer than `--extend`, and a last bid that ages out before the run that could tell the close.

Only the bid's stamp, or a head that is one extension old and has no later bid, proves such a close. A follow keeps either in memory. A run that ends keeps only its place, which has no time. One run with `--follow` that lasts an extension tells the close.

| Option | Why not |
|---|---|
| Take the time of the group's record that saved the place | It is another committee's time, and a snapshot loses it |
| A note with the place's number and a time | A note holds one number. Two notes can be parted by a crash, and then tell a close too early |
| A note whose ID names the place | It is sound, but a group never forgets a note, so they pile up with each burst of bids |
| Wait for one extension before the run ends | An extension may be hours |

The third is the one to build, together with a record that forgets notes.
