# What the fixes of 0.7.0 cost the main job

Braids add a header and three copies to all that nodes send each other, and several fixes touch a write's path. So the auction ran on both releases in turn.

The command was `keelway bench workloads/auction.toml`: 200 nodes on one otherwise idle virtual machine with 32 AMD EPYC cores, a million quiet namespaces, and 40,000 bids a second. Both were release builds.
The machine's processors waited for other tenants for 149 to 368 s in each run of about 160 s, so the waits below say little.

| Three runs each, in their order | A reader's median, ms | Its p99, ms | The nodes' cores | The largest node, MiB |
|---|---|---|---|---|
| 0.6.0, `65b60282` | 22, 28, 17 | 93, 68, 86 | 14.1, 14.6, 13.5 | 427, 463, 403 |
| `7aebf636` | 25, 26, 47 | 63, 85, 112 | 14.6, 14.3, 13.7 | 443, 475, 496 |

Every run saved all 1,200,000 bids, and every promise held. The last run printed its whole report, and then met a time limit of 170 s before it had exited.
No difference in waits or processor time shows. The largest node may hold 20 to 90 MiB more. Nothing has run at full size.

The outside check ran once on `e2ec4d69`, with `--upgrade-from` 0.6.0 and `--rounds 1`, on a crowded host. It recorded 830,814 saved writes through five interfaces, at up to 6,300 a second in one namespace, and found no violation.
