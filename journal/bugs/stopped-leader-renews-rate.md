# A leader that stops with writes in flight later gives a key another amount

Scripts: `stopped-leader-renews-rate`
State: fixed

A model that tested the core found it. docs/rooms.md promises that a restart forgets at most what a key regains in 2 s.

The limit was `--per-key 50/day`. While its followers hung, a leader took 50 writes of another key and one of a bidder, and saved none. It got SIGTERM, and the followers were restarted. The bidder saved 50 writes. Once the old leader had returned and led again, it saved 49 more. With no writes in flight, it saves none.

## Cause

The last checkpoint has the bidder's account with the number of its uncommitted write, here 53. After the start that account `is_taken_over`, so `Rates::count`, in crates/core/src/member/admission/rates.rs, passes over all the key's entries up to 53. But the new leader gave those numbers to other writes. Nor would `Rates::take_over` take a right account with a lower number.

As in [the write that counts twice](retried-write-counts-twice.md), an account holds batches that may never be committed.

## Fix

That bug's fix and trap cover this one, since a checkpoint now holds only committed entries.
