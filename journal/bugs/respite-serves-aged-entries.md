# One reader's wait let others read what had aged out

Scripts: `respite-serves-aged-entries`

State: fixed

Once any reader had waited for a floor, the leader stopped that namespace's ageing for 2 s, so that the reader could start there. Every read in those 2 s could get entries that had aged out before it began.

A reader learns the floor in one request and asks for it in the next. If entries age out faster than that, and none may go early, the second request must be judged as of an earlier time. The mistake was to do that for everybody.

| Option | Why not |
|---|---|
| Name a floor a little ahead | It calls entries trimmed that are not, and falls if the retention is lifted |
| One query for "the earliest page" | The second page has aged out instead. At 40,000 writes a second, a page is 60 ms of the log |
| Stop the ageing only for the connection that waited | No client changes, but a proxy or a polling program still gets late entries in its next read |
| **Ranges name their read, and are judged as of its first** | Chosen |

`Query::ReadOn` carries the read's number, and clients use it once their start has moved. A client that uses a number again gains nothing: it could have had those entries when it first asked.

Two things are lost. In such a log, a program that catches `trimmed` and starts a new read at the floor never gets in, and must use `earliest`, as `export` now does. The same holds for a client of 0.4.0, even from `earliest`.

`a_read_that_has_waited_for_the_floor_lets_no_later_read_have_what_has_aged_out` shows it.
