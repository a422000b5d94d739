# Checking the promises of 0.5.0

## The problem

[The outside check](outside-check.md) knows one history, so it stopped where a recovery begins. It had never run an upgrade from 0.4.0 to its end, and rolling upgrades are new.
Apps, groups, archives and the proxy each keep a place in a log, and no run under load had taken those places through a recovery.

The promises were listed, and the check written, by a model that had not written the product. It read the clients' sources for their interfaces.

## The promises

A name in the second column is the one under which a violation is reported. "Faults" is the usual run, and "recoveries" is the run with `--disasters`.

| Promise | Judged as | In |
|---|---|---|
| A saved write is on a majority's disks, and is never lost or changed while a majority survives | `saved-is-kept`, `certified` | Both, with power cuts |
| Readers get entries 1, 2, 3 and onward, all alike, and no view goes back | `gap-free`, `same-for-all`, `never-backward` | Faults |
| Entry N is signed by a key that the policy allows at N, and no entry after a revocation carries that key | `authorised`, `revoked` | Faults |
| A committee without a majority gives no numbers, and others go on | `needs-majority`, `others-go-on` | Faults |
| A repeat gets its first number, `refused` is final and true, and no entry is invented | `exactly-once`, `refused-for-ever`, `true-reasons`, `nothing-invented` | Both, but reasons only in faults |
| Later writes get higher numbers, `--expect-seq` holds, and an ordered writer saves a prefix | `real-time`, `expect-seq`, `in-order` | Faults; the last in both |
| Nothing lands after its deadline or a closing time, soft or not | `time`, `authorised` | Faults |
| Only keys with the right read, and nothing below the floor is served | `private`, `trimmed` | Faults |
| Once faults end, every write gets a verdict and every reader reaches the end. No node crashes | `progress`, `drains`, `no-crash` | Both |
| A read from a time, or of the latest entry, starts where it should | `right-start` | Faults |
| A group gives each entry at least once, and exactly once if it keeps its own places | `groups`, `gap-free` | Both |
| An app's ban reaches present and later lots | `revoked` | Recoveries |
| An archive and its trimmed log together hold every entry, though archivers are killed | `saved-is-kept`, `archives` | Recoveries, before the first one |
| A recovery keeps all but the last 5 s before its sources stopped, and leaves other committees alone | `saved-is-kept` | Recoveries |
| A recovered namespace is frozen until it is resumed | `frozen` | Recoveries |
| A reader that saw lost entries is told so, and can go on from the cursor that it is given | `told-of-loss`, `gap-free` | Recoveries |
| Moving data folders and replacing a node's key lose nothing | All of that run's | Recoveries |
| The data and the command line of 0.4.0 outlast the upgrade, and a backup taken after it recovers | All | `--upgrade-from` |
| Nodes upgrade one at a time and can go back until the stewards raise the version, which waits for all unless `--partly` is given | All, and `upgrades` | `--roll-to` |

Some promises were tried once, without load, and held. A ticket's limit and its withdrawal outlasted power cuts. Trimmed payloads were gone from all files 75 s after a trim that a kill of every node followed. `ns resume --shut` kept out a key whose revocation was lost. Watches of a closing time and of the latest entry ended as `diverged`.

This check leaves out lying nodes, TLS, S3, webhooks, the console, the writers' rates, the limits on memory and every speed. Wrong clocks and full disks have flags, which were not used this time. The Rust client is reached through the command line, the proxy and the Python package, and not by a program of its own.

## The method

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to judge a reader across eras | Each consumer keeps a copy, and undoes what it is told to undo. The copy must end as the final log | Modelling each era's history needs the decrees' formats, and would not show whether the advice that users get works |
| Which clients | The SDKs, the command line, the proxy and HTTP | The check's own socket client knows no decrees. So this run takes certificates and rights on the clients' word |
| When a consumer is done | When it has each lot's last entry | A fixed wait takes lag for loss, as below |

There are three disasters: all disks are lost, a majority is cut off and then lost, and all nodes return from copies. In each recovery the first `apply` is killed, and a node with it. Twelve faults are planted in a record to test the judge.

## What it found

| Script | What went wrong |
|---|---|
| `app-cursor-misses-lost-namespace` | An app's reader that resumed was never told that a whole lot was lost |
| `app-cursor-skips-trim-after-recovery` | The same reader passed over a new lot's trimmed bids in silence |
| `archive-repeats-lost-entries` | From the cursor that it advised, `pipe --archive` gave the lost entries again |
| `proxy-hides-diverged` | The proxy answered a diverged cursor with 200 and no byte |

All four were in readers after a recovery, and are fixed. Also, `pipe --seek` exits 0 and does not move a place that PostgreSQL holds.

**A slow reader of an archive had once differed from the log** 5 s after the load. That was lag. With the same seed its cursor was at 7,596 of 8,046 at that moment, and it then got all 8,000 bids.

**Two runs failed `progress` on a starved host,** with a load of 60 to 100 on 32 cores, and in the second a third of the processor time stolen. A reader of the hall that was behind got pages of 1 MiB in 0.4 to 1.5 s at the median, while 2.8 MB/s were written, so it did not catch up within 60 s. Nothing was lost.
The first guess was the rolling upgrade, but the second run had only restarts. It is no regression either: side by side on a calmer host, such reads took 0.35 s at the median in both 0.4.0 and 0.5.0. The likely cause is the window by which readers give way to writers, which was not proved. The limit and the load were left as they were.

**One run reported 51 violations of `saved-is-kept` that were the check's mistake.** All were saved in the second after the copies from which every node was put back, so a recovery may lose them. The check took their three namespaces for spared, because `ns show` named no new era for them just after `recover apply`. The nodes' logs show that their committees were replaced. Why `ns show` did so is not known, and the check still relies on it. It should take the replaced committees from the plan.

## The runs

Each had one round, and those without `--disasters` a rate of 1,500.

| Flags | Build | Faults | Result |
|---|---|---|---|
| `--seed 11 --upgrade-from`, without Python | Before the fixes | 25 | Passed, with 473,550 entries |
| `--disasters 3 --nodes 5 --power-cuts` | The same | 14 | 10 of `told-of-loss`, all the first script's |
| `--seed 2 --disasters 3 --nodes 6 --members 5 --power-cuts --upgrade-from` | The same | 16 | Passed |
| `--seed 3 --nodes 5 --power-cuts --roll-to` | The first with rolling upgrades | 1 | `progress`, as above |
| `--seed 3 --nodes 5 --power-cuts --faults terminate`, two rounds | Before the fixes | 2 | `progress`, as above |
| `--seed 4 --disasters 2 --rounds 0 --nodes 5 --power-cuts --roll-to` | The first with rolling upgrades | 9 | 2 of `told-of-loss`, both the first script's |
| `outside/release`, at a load of about 100: 305 s | The same | 24 | `progress` at the first fault in two runs, one of them still on 0.4.0. The third played all its 23 faults, and failed `told-of-loss` |
| `--disasters 3 --nodes 5 --power-cuts` | Fixed SDKs, and a binary without the apps' fixes | 14 | `told-of-loss` only in the unfixed command line, and the 51 above |

None of these runs used the release's final binary.
