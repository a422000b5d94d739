# Trying to break the fixes of 0.6.0

**Problem.** Earlier patches in recovery, numbers and apps had bred new bugs. So a model that wrote none of the fixes used each on real processes, read the changed tests, and made the record strict.

## What was tried

| Fix | Tried | Found |
|---|---|---|
| Plans | A dropped plan, a later move, and then the loss of the roster, with and without the new majority | Nothing. The plan asked, or demanded the survivor's backup, and every write was kept |
| Numbers | About 60 calls after a recovery, through the command line and Python: old cursors, heads, receipts, proposals and repeated IDs | Nothing was dropped wrongly. A read from an era that never was hung and blamed the nodes. Three commands did not print or take `11@1`. By reading, Rust gave a bare number the era of a head in the same draft |
| Names and options | About 35 bad names, options and values in JavaScript | The calls of an app still ignored options |
| Resumptions | Changes of policy behind a bad byte | A lost `--public=false --open=false` let strangers read and write again |
| First extension | Retries, restarts, trims, `close_by`, an admin, and 15 races with four bidders | Nothing by hand. The record found that a setting which came late dated the close before the last bid |
| Sites | A change of sites, 60 creations at once, a new disk, and a recovery | A recovery seeded the payloads at other sites |
| Damaged index | Six kinds of damage to each of seven tables, and three recoveries from such backups | No write was lost. Such a backup may be unable to give an export, and holds trimmed or deleted payloads that the cleaner has yet to erase. After the recovery the trim and the deletion held |
| Apps, mostly on the command line | Takeovers, rotations there and back, 48 creations that raced a ban, a recovery, trimmed listings, co-owners, a writer's listings, falls, and the sellers' upgrade step on data of `09b51ef6` | A second takeover by one key exited 0 and left the private lots. A foreign listing aborted readers. A recovery key that the catalog has replaced can take each lot until `app sync`, which `ns set` now says. [A repeated rotation](bugs/repeated-rotation-hides-missed-lot.md) exits 0 after it missed a lot. `app sync` succeeds although a foreign lot lacks a ban |
| Clients of `09b51ef6` | Its command line, Python and TypeScript against new nodes | They write and read, and TypeScript's follow was tried too. A first extension that needs a later close, and a placement that cannot be met, get `not_entitled` |

The fixes for dead committees, the lone worker, archives, the console, the example and lost rotations of stewards were not tried. HTTP was tried only by the record, and so was the proxy, apart from its calls for apps and the mistyped era.

One guess was wrong. An export that fails on a backup with a damaged index looked like lost writes, but a recovery from that backup kept them all.

## The record

Three checks used to fail only with `--strict`, and a record with no room for a planted fault exited 0. [Two false alarms](bugs/record-finds-group-without-entries.md) were the checker's own. The judge lost its excuse for the proxy's eras, and now checks the time that `closes_early` names.

These ran on `e0f0649e`, with a debug build and `--power-cuts`, side by side on 32 cores whose load average passed 150. That commit lacks the new apps.

| Flags | Entries | Faults | Planted faults caught | Violations |
|---|---|---|---|---|
| `--seed 11 --recoveries 4 --seconds 30` | 13,284 | 23 | 30 of 30 | 0 |
| `--seed 16 --recoveries 4 --seconds 4 --nodes 5 --whole-losses 0.9` | 9,037 | 8 | 30 of 30 | 0 |
| `--seed 2121 --recoveries 2 --seconds 20` | 7,382 | 5 | 30 of 30 | 0 |
| `--seed 12 --seconds 120 --busy 1000` | 139,416 | 22 | 60 of 60 | 0 |

Four more ran with the new apps, before the lone worker's fix, and had no violation: two with three recoveries each, one of 90 s, all three with power cuts, and CI's.

CI's record takes about a minute. It has no recovery, whose judge allows a survivor only half a second of doubt, and no calms, which must catch up within seconds. It ran 12 times on two cores of a crowded host. Ten runs failed until the judge dated a close by its entry, as nodes now do.
One of those also had writes saved while a majority was frozen. The logs show a frozen node at work. The writes were answered as the shell that had started the run exited, so the likely cause is the SIGCONT that an orphaned process group gets. A run now stops if a frozen node has woken.

## The changed tests

Each script and test that the fixes had changed by `e0f0649e` was compared with `09b51ef6`. Most only pass an era, or answer the plan's question, and those that were deleted demanded the removed guesses. None says less about a ban or a loss. Two demand less of something else:

- `corrected-extend-keeps-lot-open` demanded that taking back a first extension puts the close back. That went with the second entry, so the owner must now give the former time again. Only the command line says that it has moved the close.
- TypeScript's test of a backlog for a full node allowed 3,000 requests, and now allows 2,900 and 40 a second. That is looser in any run of over 2.5 s.

The new apps changed 19 scripts and retired three, mostly by having the owner create the seller's lot. The changed ones keep what they said about bans and losses. Two demand less privacy: `nested-catalog-takes-app-invitation` and `outer-guest-enters-sellers-catalog` now let an outer app's guest write and read a listed catalog, and demand only that its listing does not count.
