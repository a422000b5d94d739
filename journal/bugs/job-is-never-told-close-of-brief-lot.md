# A worker that did not follow was never told a soft close, if entries aged out within the extension

Scripts: `job-is-never-told-close-of-brief-lot`
State: fixed

The model that fixed [the same for follows](aged-lot-is-never-told-closed.md) found it. Only the last bid's stamp, or a head that is one extension old and has no later bid, proves such a close. A follow kept either in memory. A run that ended kept only its place, which has no time.

A run that finds the last bid dropped now leaves two notes in the group's log: the time of that head, and the bid's number. The first run that comes one extension later tells the close.

| Weighed | Why not |
|---|---|
| The time of the group's record that saved the place | It is another committee's time, and a snapshot loses it |
| A note whose ID names the place | A group never forgets a note, so they would pile up |
| Wait for one extension before the run ends | An extension may be hours |
| Note each bid's stamp as it is read | It would tell the close sooner, but add to every commit of every lot |

Two notes were first thought unsound, since a crash can part them. They are sound if the time is saved first: a later bound also holds for the earlier bid that the other note still names.

The test is `test_runs_that_end_are_told_a_soft_close_whose_last_bid_has_aged_out`, in each language.
