# The command line's decisions

Figures are from a release build on a 32-core host with a load average of 70 to 90 from other builds, against three local nodes, one run each.
They show that a target can be met, and are too noisy to compare two designs.

| | Measured | Target |
|---|---|---|
| One `keelway write`, mean of 100 | 11 ms, of which 5.5 ms is starting the process | 20 ms |
| `write --lines`, 500,000 lines of 256 bytes | 115,000/s, with 24 s of client CPU | 100,000/s |
| `ns create -`, 200,000 names | 58,000/s | 50,000/s |
| `read --json`, 1 million entries | 980,000/s | 200,000/s |
| `export`, then `verify`, of those | 0.9 s; 1.1 s | 9 million verified in 30 s |

## Creating in bulk

`ns create -` sent names in their own order, so on a large network each batch held a few. It now takes up to 65,536 names, or what comes within 50 ms, sends them in runs of
256 neighbouring IDs, and puts the results back in order. These are 300,000 names on 200 nodes with five members, with the host to itself, in alternating runs:

| | Names a second |
|---|---|
| In input order | 10,500 and 10,700, each stopped after 25 s |
| **By ID, through one node, 8,192 at once** | 30,200 to 34,100, in five runs |
| The same with 32,768 at once | 33,300 |
| Through 8 or 16 nodes, with 8,192 to 65,536 at once | 29,800 to 37,300, in eight runs |
| The benchmark's set-up, timed as a whole command | 42,000 and 47,400 |

The benchmark's set-up has made 85,000/s in earlier runs, so compare only within the table. The wrong guess was that one gateway was the limit. More gained under a tenth, with the host
three quarters busy, and were taken out again: see the commit "Try sending a list through eight nodes". What remains of the gap to the benchmark was not found.
`app grant` and `app revoke` use the same order, and were not measured.

## Huge pages tripled a quiet node

The binary links mimalloc, which by default asks for transparent huge pages. After a few thousand writes each node held 64 to 77 MB, of which 49 to 61 MB
were huge pages, against a budget of 30 MiB. With `MIMALLOC_ALLOW_THP=0` they held 23 to 27 MB. The crate's `no_thp` feature gave 28 to 29 MB in a debug build,
and needs no variable, so it is on. It only stops the asking: where the kernel's setting is `always`, the variable should still be needed.

The wrong guess was that huge pages also explained the slow start. `keelway --version` took 5.6 ms with them and 5.4 ms without, where `/bin/true` took 1.8 ms.
What they do for a busy node's throughput was not measured.

## What a name means

`keelway write auction --key alice` must reach the house's auction. Deriving the ID from the key that signs would send it to a namespace of Alice's
that doesn't exist. So names derive from the profile's key, and need no table: a million bulk names cost nothing on disk or at start.

Only names of other owners are stored. If `ns create auction --key alice` rebound the name, the house's next write would silently go elsewhere, so a
name that stands for an existing namespace keeps its meaning. That check is a query for each name, so bulk creation by another key stores no names and says so.

## The fate of a write, with no new request

Nodes have no query by write ID, and one would need a certified answer of its own. But the accept function looks for a duplicate before anything else.
So `fate` sends an empty write under the same ID that can never land. A certified conflict carries the real write's number.

The first idea was to make the probe unlandable with `expect_seq` 0. That is refused as "number passed" before the deadline is looked at, so it can't tell
"not yet" from "never". With the largest number it is "not yet" until the deadline and a certified "expired" afterwards. The price is that it needs the
writer's key. An auditor's `--signer` reads the log.

## `write --lines` stops at the first failure

| Option | Why not |
|---|---|
| Skip the line and go on | The log has a hole, and order was the reason to use `--lines` |
| Report every later line as failed | `tail -f log \| keelway write --lines` would live for ever, failing, and no supervisor would restart it |
| Exit at once | Lines in flight would get no result |

So it stops reading, reports each line that it has read, and names the last. An empty line is written, not skipped, so that result N is line N's.
A closed pipe ends it quietly, as it ends `read`, but with exit 4: the first version of `ns create -` exited 0 there with names unsent.

## Escaping doesn't depend on the terminal

Escaping only when standard output is a terminal misses `keelway read | head`. So text is always escaped, and exact bytes need `--raw` or `--json`.
JSON's own rules are not enough either: they let DEL, the one-character CSI (U+009B) and right-to-left overrides through. Those are written as `\u` escapes, which decode to the same string.

## Smaller ones

- A proposal file holds only the bytes to sign. A readable summary beside them could say something else.
- `submit` drops signatures by keys that are not owners, since one such signature voids an m-of-n write.
- `app grant` needs no progress file. Each change's ID is its hash, so a second run finds the first run's entries.
- Key lists aren't checked against the curve. That would catch only about half of typos, and so suggest a safety that isn't there.
- The first real run found one bug in the command line: `--key` was ignored where there was no profile, because a `?` inside `Option::or` returned early.
