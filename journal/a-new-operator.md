# The manual, tried by a newcomer

## The problem

The manual was halved by people who knew the code, and most operators' features came after that. Tests run the tutorial and two of its recipes word for word, but a test cannot be puzzled.

## The trial

A model that had read only the README, `docs/`, the changelog and the archive's reference did each task with a release build. It had six operators and three stewards, each with a home of its own, on addresses that were not loopback, and SeaweedFS as S3.

| Task | Result |
|---|---|
| The tutorial | As written |
| Found a network of five operators, and add a sixth | Done, after faults 1 to 3 |
| Build the packages, and write and read with the binary, the wheel, the tarball and npm's git URL outside the checkout | As written |
| Stop and start nodes by `ok-to-stop` | Done, with fault 4. One build has no version to raise, so [the roll](rolling-upgrades.md) covers the rest |
| Find a member that is paused for three quarters of the time | `status` and `doctor` named it and the cause. They also named three members for their disk, at 16 ms against 4, all on one crowded disk |
| Archive to a folder and to S3, read both back, and damage a part | Done, after faults 5 to 7 |
| Issue a ticket, let it lapse, renew it, withdraw it, and see `usage` | Done, with fault 8 |
| Replace a node's key under load, and an operator's | As written, in 3 s |
| Back up, lose four of six disks, and recover | Done, after faults 9 and 10 |

## What was wrong

| | What the newcomer met | Cure |
|---|---|---|
| 1 | The steps name no port to open | The manual does |
| 2 | Before `network open`, `status` said that all was well | It names that command |
| 3 | The manual's `operator admit --key steward` cannot work on the network that the manual had just founded, with a threshold of two. The answer was that the steward "lacks the right" | The manual proposes. Any change that one of several owners sends alone now says how many must sign |
| 4 | A no from `ok-to-stop` advised, for each committee, to start nodes that were running, or else to recover | A committee that has its quorum gets no such advice |
| 5 | An `http://` store gave "builder error" | It names `AWS_ALLOW_HTTP` |
| 6 | A store that was down gave "error sending request" | The error begins with its root cause |
| 7 | `--keep 10KB` trimmed nothing of 3.5 MB, and nothing said why | The manual and the help say that whole parts go |
| 8 | "Your tickets for KEY, or signed by it, are withdrawn" was a riddle, and an app had to name its own key to `usage` | New words, and a default |
| 9 | **`status` failed in the disaster for which it is needed.** The manual's profile had one URL with no `#KEY`. That node had replaced its key, so only the lost roster could vouch for it. The error, printed twice, advised running `status` | The manual gives whole URLs, and several. The error points to the card, once |
| 10 | For that URL, `recover plan` said that no node answers there, although it had reached the node under its whole URL | The manual's whole URLs avoid it |

No task lost data or needed the source. Most faults were in the text of an error or a result, which no test had read as a user would.

## What was cut

To make room, the manual lost about 550 words: a table of metrics that the full list repeats, a sample of settings that `node init` writes, Prometheus's own settings, and sentences that said a thing twice. The console's words for a committee's health moved to [the reference](../deploy/README.md#the-consoles-words).

## Earlier releases

Builds of 0.2.0, 0.3.0, 0.4.0, 0.5.0 and `09b51ef6` each founded five nodes and saved 303 namespaces, with a revocation, a trim, a named write and a payload of 900 KB. This release then opened those folders.
The 31,011 entries that were compared were the same before and after a raise of the version. The named write got its first number, and the old receipts and exports verified. Each old command line then wrote 5,000 entries and followed them, and so did the TypeScript client of `09b51ef6`.
The 31 scripts of `bugs/` that need such builds went as `expected-failures.txt` says.
