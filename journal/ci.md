# Running CI's checks side by side

`.ci/run` took about 23 minutes on 32 cores. Four checks built the TypeScript package or the Python wheel in the same folders, so they and the checks that call apt had to take turns. Cargo also runs its test programs one after another.

| Option | Verdict |
|---|---|
| `cargo nextest` | It gives each test a process. The floods and the workloads limit themselves with locks inside one process, which would then hold nothing back. It is also not the README's command |
| A lock around each build | A second `npm ci` would still delete the packages under a running test |
| **Build everything shared first, and then run steps that only read it** | Chosen |

Each `cargo test --workspace --test NAME` has the whole workspace's features. So it compiles nothing, and does not replace the binary under the other steps, which was checked by its inode. Clippy has a folder of its own, since a build locks its folder.
The programs that start many nodes share two steps, and the simulator and the model run under `nice`. A machine of under 16 cores runs the plain `cargo test --workspace`, and then each check in turn.

The first run shared its host with other builds, at a load of 90 to 170, and took 22 minutes. So it shows no gain, and says little of a quiet host. The build took 6 minutes. The longest steps were the conformance suite (938 s), the seeds (921 s) and the new search of cold starts (787 s).
The suite mostly waits, and has since gone from four processes to eight.

The second run, on the same busy host, took 17 minutes. The build took 7 of them, the suite 476 s, the seeds 486 s and the search 431 s. The search ended last, so it now starts in the first wave. No quiet run has been timed.

## The release binary

CI ran only debug builds, and none of the bug scripts. `.ci/shipped` now runs last, by itself, so that the other steps do not crowd it. It takes the release binary through 248 scripts, and through the outside check with both SDKs at a busy rate.

The scripts are those for the losses and wrong answers of 0.6.0 that took at most 40 s, and all others that took at most 6 s and time nothing. None needs an earlier build. Each ran ten times, eight at once on four crowded cores. One of those 2,490 runs failed, and that showed [a real fault](bugs/first-word-of-time-waits-for-dial.md).

The step takes 145 s. On a host with a load of 60 to 200 from other work, all of CI took 18 and 19 minutes. A rush of 40,000 writes a second was left out, since its evidence needs a calm host.
