# On links of 4 Mbit/s that two members share, readers stop a writer again

Scripts: `thin-site-link-stops-writer`
State: open

On `053f243b` the script failed in two runs of three, on a busy host, with 19 and 23 of 70 bids ending `unknown`. It passed on `9805840e` beside them. Nothing was lost.

The cause is not traced. The suspect is [the readers' new window](../one-way-to-read.md), which goes by gateways' acknowledgements and no longer sounds the fellow members. One large page takes seconds on such a link, and the rest after it is at most 700 ms (`member/link/uplink/window.rs`).
With 20 Mbit/s, `site-link-holds-up-writes` passes on a release build, with a worst bid of 1.2 to 1.5 s against its limit of 2. It failed four times of four on a debug build.

The script is not among the expected failures, since it sometimes passes.
