# Where a read starts

## The problem

A read starts at a number, a cursor, `earliest`, `last`, `last-data`, `next` or a time, and a dozen consumers pass that on. Models that tested 0.6.0 found many bugs where one of them did so a little differently. They come down to three rules.

1. **A saved place replaces the start,** whatever that is.
2. **A start at the floor moves with the floor,** but only past entries that are older than the call.
3. **A start that a caller has been told no longer moves.**

## A saved place replaces a time

| Option | Result |
|---|---|
| Have each caller clear the time | Six callers had forgotten it, and the next would too |
| Make the time a kind of start, and remove `Read::since` | No caller could get it wrong. But all three clients let a program give a number or `next` together with a time, and those programs would break |
| Drop the time at every cursor | It was built first. A job with a fixed future time then got the entries before it, which an older test caught |
| Keep the time only if it lies ahead of the head | `--from "$(date -Is)"` on a fast clock skips entries again |
| **A cursor replaces the time, and keeps its own until an entry has reached it** | Chosen. `Read::settled` and `Feed`'s constructor are the two places, and every read passes through one |

Such a cursor has a stand-in for its root, with the time. Its text was at first that of a root, [which misled older readers](bugs/waiting-cursor-misleads-other-readers.md), and is now `from-TIME`. Each resume [moves it past the older entries](bugs/waiting-cursor-ages-out.md). An event stream names no place until then, since a browser comes back with the same `from`.

A reader of an app goes on from places of its own in its first run, so it applies that run's time itself, and keeps one that has yet to come as a note. A lot that it could not read then gets a note of the time, as one that was down does for `next`.

## Starting on a log that ages

A search by time now ends in the state of a read from `earliest` that has met the floor. A new archive stores the very read that found its floor.

The first guess was that this is enough, since the leader [judges one read's ranges as of the first](bugs/respite-serves-aged-entries.md). It held for one lot. With 150 lots that each kept 4 s of ten bids a second, on a crowded host, 3 of 17 runs of `read --app` from `earliest` still lost two to seven lots. Each that was looked at had given one entry. In a group of reads that was the whole first page, and the second waited its turn. By the code, the agreed floor, which grants no respite, passed it meanwhile. One of 17 runs from a time lost 98 lots, and was not traced.

A read that has met the floor now asks for a whole page at first, and at least 256 entries, while the budget has room. With just 256, 0 of 24 runs failed, half of them from a time, but one lot with 1,000 bids a second still failed on a starved host. The worst case for memory is as before, since one entry may fill a page. A reader that is slower than its log ages still ends as `trimmed`, as it must.

## Telling the start

Rust announces a start only once it holds the first page. TypeScript fetches nothing until its loop begins, so fixing the start at the call would fail every program that waits a moment on an ageing log. There the start is fixed by the first entry, or by a `cursor()` before the loop.

## Costs

These are medians of five alternating runs on one crowded host, for one namespace of 100,000 entries. The new build was the optimized development profile, and 0.6.0 a release build. All the ranges overlap.

| Job | 0.6.0 | Now |
|---|---|---|
| `read --from TIME`, for the last entries | 91 ms | 66 ms |
| `read --from TIME`, for all | 186 ms | 214 ms |
| `pipe --closes` into PostgreSQL | 1.03 s | 1.00 s |
| `archive` into a new folder | 305 ms | 323 ms |

By count, a start at a time takes one more round trip, and a new archive one more read.

`conformance/test_ageing.py` runs every start through every consumer.
