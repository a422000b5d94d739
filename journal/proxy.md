# The proxy as a whole client, and dated receipts

## The document

It is made from the handlers' own types, so it cannot drift. A test generates a client from it, and runs the tutorial through that. Generators do not read streams of lines, so a page of plain JSON was added beside them.

0.4.0 promised that the token changes no policy and lends one key. An upgrade must not widen that, so more keys and `--admin` are flags.

## Memory

Each caller used to hold a reader, a page and its JSON for as long as it liked.

| Option | Trouble |
|---|---|
| A permit for each open read | Idle follows would use them all |
| Take a page, and then wait for room | Every caller holds a page while it waits |
| Put all reads in one of the client's groups, which share a budget | One stalled caller's pages stop all the others |
| That, and close a slow caller's read, to open it again at its cursor | Chosen. A reader is polled only while answers have room, and answers count until the socket has taken them |

With callers that ask for 12 entries of 1 MB and read nothing, the proxy's peak memory was:

| | 200 callers | 600 callers |
|---|---|---|
| Before, after 10 s on a host that was too busy to serve them all | 815 MiB | 755 MiB |
| The first budget, after 10 s | 871 MiB | 1,251 MiB |
| Now, until one more caller has read everything | 433 MiB | Not measured |

So the first budget cured nothing, though its test passed. By reading, there were two causes, which were mended together. A reader kept its last page, to work out a cursor from. And the client reckons an unseen page at 256 KiB, so 64 MiB let it ask for 512 MiB.

Stalled callers are cut off only some dozens at a time, 2 s apart. Behind 200 of them the test of one honest read took 35 s, and behind 600 it had not ended after 80 s. Serving first the callers that have been taking their answers would cure that.

## A receipt's time

A receipt's item holds no time, and adding one would change every certificate's items, for which clients of 0.4.0 compute the hashes. So the time is fetched when a receipt is saved, and the write path pays nothing.
A page proves it exactly. A bidder in a sealed auction may not read, but anybody may have a head, and one that has reached the entry bounds its time from above. That is the half that a bidder needs: it was not late.

A range's export carries every policy entry, also those after it, because only the head's running hash shows that none before it is missing.
