# The baseline

The first commit that ran the auction end to end is `40350434c47ddac4ab5fc843de9cb79b19a182d0`, tagged `baseline`.
Later versions are measured against it, so `keelway bench auction` keeps its flags and its JSON.

## Method
A 32-core AMD EPYC virtual machine **without AVX-512 IFMA**, running nothing else. The two commits alternate, three runs each, with new seeds.
The other commit is `4eef8aa`, which has the first changes in [write-path.md](write-path.md), and not the last (wider pacing, no zeros).
Every run saved every write and broke no promise. Each is `keelway bench auction --json` with:

| Work | Flags |
|---|---|
| T1 | `--nodes 3 --members 3 --gateways 0 --readers 0 --rate 40000 --seconds 10` |
| T2 | `--nodes 200 --members 5 --gateways 50 --readers 20 --connections 10000 --quiet-namespaces 1000000 --rate 40000 --seconds 20` |
| T4 | As T1, with `--rate 100000 --seconds 8` |
| T5 | `--nodes 20 --members 5 --gateways 10 --readers 2 --rate 40000 --seconds 6 --fail-leader kill`, and `freeze` |

## Figures
Ranges of the three runs, in ms.

| | `baseline` | `4eef8aa` |
|---|---|---|
| T1, receipt p99 | 17.2 to 18.7 | 6.3 to 7.8 |
| T2, receipt p99 | 25.2 to 37.4 | 27.1 to 31.2 |
| T2, reader p50 | 15.1 to 18.0 | 11.3 to 12.6 |
| T2, reader p99 | 26.8 to 38.5 | 28.0 to 31.8 |
| T2, reader's worst second | 36.1 to 56.4 | 39.9 to 45.6 |
| T4, p99 at 100,000/s | 69.8 to 80.4, so not held | 30.5 to 37.2 |
| T5, longest wait, killed | 51 to 61 | 50 to 65 |
| T5, longest wait, frozen | 444 to 492 | 413 to 433 |

T2's p99 shows no gain on this machine. Its nodes take 18 to 21 of the 32 cores and the load generator 4 more, so the wait is mostly for a processor.
Two of the baseline's runs also waited 60 and 88 s in all for the machine's own host, against 2 to 13 s in the other four, and its one run without such a wait was the best of the six.
T4's highest rate was not searched for: the baseline's is below 100,000/s here.

## `29934d1` against the baseline
The same kind of machine and method, with shorter runs (T1 and T4 5 s, T2 10 s with 100,000 quiet namespaces, T5 4 s). **This time its own host was short of processors:** the baseline's three runs waited 176, 62 and 256 s for it
in all, and `29934d1`'s 393, 147 and 521 s, where a quiet run waits 2 to 9. Every write was saved and no promise broke. Each run's figure, in ms:

| | `baseline` | `29934d1` |
|---|---|---|
| T1, receipt p99 | 39, 23, 24 | 49, 7.6, 52 |
| T2, reader p99 | 214, 84, 50 | **1,995, 148, 1,024** |
| T4, p99 at 100,000/s | 106, 78, 277 | 30, 33, 1,598 |
| T5, longest wait, killed | 74, 48, 93 | 90, 71, 87 |
| T5, longest wait, frozen | 481, 488, 696 | 420, 425, 630 |

The later commit's auction was worse in all three pairs. It also lost about twice as much time to the host in each, and I cannot say which caused which. The suspects on our side are the generator's four threads,
which have no slack when their processors are taken away, and the leader's one wakeful thread. Half an hour earlier, on a quiet machine of that kind, `272d18e` (which has both) gave 35 to 56 ms against 40 to 46 for 0.1.0,
and T1 7.0 against 8.3 to 8.5.

So I ran T1 and T2 again on another such machine, T2 for 8 s with 10,000 quiet namespaces. There the p99 followed the time lost to the host, whichever the commit:

| | `baseline` | `29934d1` |
|---|---|---|
| Waiting for the host, s | 81, 1.2, 38 | 2.6, 1.3, 9.8 |
| T1, receipt p99 | 25, 20, 19 | 7.5, 6.3, 7.2 |
| T2, reader p99 | 320, 29, 81 | 31, 30, 112 |

With a quiet host the two auctions are level, since both fill the machine. `29934d1` may still suffer more from each second that is taken from it.
On the host with IFMA, in three alternating runs of 6 s, T2's reader p99 was 9.9, 7.3 and 7.2 ms for the baseline and 5.3, 5.2 and 5.1 for `29934d1`. The baseline's median was lower, 2.8 ms against 3.2.

## 0.2.0 against the baseline
The figures, in `docs/performance.md` of `a8c4829`, are from the host with IFMA, with the flags above, but T2 for 30 s and T4 at 200,000/s for 5 s. The auction's p99 was lower in all three pairs, by 31, 57 and 47%.

Two figures are worse than the baseline's, and I traced neither. The longest wait after a kill was 29 to 36 ms against 20 to 23, and the median at 200,000/s was about 10 ms against 7.

An hour later the host was slower, and 250,000/s at 64 bytes, which `29934d1` had once held for 3 s, collapsed. `flooders` also took more than twice as long as it had. To tell the host from the code, the two builds took turns:

| | `29934d1` | `013b9dd` |
|---|---|---|
| 250,000/s at 64 bytes for 5 s, p99 | 6.4, 5.1, 4.0 s | 6.1, 5.9, 4.7 s |
| `flooders` for 10 s, reader p99 | 32, 23 ms | 28, 23 ms |
| Its revocations' p99 | 25, 17 ms | 23, 17 ms |

So it was the host. T7 is met in a good hour (7.4 ms for revocations on `29934d1`) and missed in a bad one.
In one later pair of 10 s runs, the flood took the nodes from 18.0 cores to 19.7 and the generator from 4.0 to 4.5, and left the leader at 4. The readers' median went from about 4 ms to 6,
and revocations had a p99 of 10.8 ms against the bids' 11.7. So a revocation waits no longer than a bid, and the miss is the auction's own wait at 50,000 writes a second on this host.
