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
