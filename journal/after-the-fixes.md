# What the fixes of 0.6.0 cost, and what they leave

The known losses and wrong answers of `09b51ef6` were fixed before any work on speed. This page measures `499c5194`, which has those fixes and [the member's own crate](shape-of-core.md).

## The auction is no slower

`keelway bench workloads/auction.toml` ran three times on each build, in turn, on an otherwise idle 32-core AMD EPYC without IFMA. Each run saved all 1,200,000 bids, and every promise held.

| | `09b51ef6` | `499c5194` |
|---|---|---|
| A reader's p99, in ms | 34.7, 36.2, 33.5 | 61.0, 33.1, 33.7 |
| Seconds that the processors waited for their host | 32, 62, 60 | 220, 13, 36 |
| Nodes' cores | 15.9, 15.6, 15.3 | 15.9, 15.7, 15.6 |
| Namespaces created a second | 39,960, 44,719, 42,788 | 37,625, 45,548, 43,576 |

The worst run is also the one that waited longest for its host. The full size was not run, and nothing here should have changed it.

## What is not yet shown

- Fresh seeds fall short of 100,000 storms and 100,000 restores. [The ranges that ran](bugs/seeds-that-still-fail.md) show no loss and no wrong answer, and [one stall](bugs/plan-misses-moved-committees-loss.md).
- The rule on sites is in traps only, and the erasure of archives in no simulation. The model has none of the new rules.
- Nobody but their authors has tried to break the fixes for dead committees, the lone worker, archives, the console, the example and lost rotations of stewards.
  The last change to `app sync` and to a repeated rotation has had no second reader.
- Several new tests were not seen to fail without their fix, most of those in `cli/app_owners.rs` among them.
- `distance_alone_holds_no_reader_back` fails with `STAGE_SEED=100`, untraced. The traps' check is measured, and not tightened.
- `.ci/run` has not run on two cores since its steps were put side by side.

## What is weaker than in `09b51ef6`

- Taking back a first extension leaves the `close_at` that it moved. [Its script now demands less](breaking-the-fixes.md).
- Lots copy their catalog's recovery commitment, so a replaced recovery key can take them until `app sync` runs. Only the command line says so at the time.
- A listed catalog takes the outer app's guests, and [a key whose role falls is revoked for good](owners-of-an-app.md#what-users-lose).
- A stored `--sites` that cannot be met stops that namespace's data until it is mended.

## What is still open

[`--arrive` takes an older copy of a folder from before 0.5.0](bugs/old-half-copied-folder-arrives.md), which can lose writes. Its only known cure would keep some stored folders from opening.
With a retention by age, a recovered namespace's new leader may name a lower floor once. That comes from reading, and has no test.

About 16,000 of the words that left the manual moved, mostly unchanged, to the READMEs of the crates, `deploy/` and the TypeScript client.
