# A `pipe` job that trims fails at every run after a recovery that lost nothing

Scripts: `pipe-that-trims-sticks-after-recovery`
State: fixed

A model that tested the clients found it, and no release had it. A reader that lost nothing goes on, and a number counts for the era in which the home folder last saw the namespace.

The command of `pipe --cursor --exec` trims below its batch's last entry. After a recovery that trim is `other_era`, with the advice to read the namespace again, which every run has just done. The job stays there until the trim gets `--era` or another command in that home succeeds in the namespace.

`keep_seen` in `crates/keelway/src/numbers.rs` notes a later era only when a command ends with success. `pipe` cannot succeed before its trim does. A running follow never notes a later era either.

An era is now [noted as its entries are read](follow-forgets-era-of-later-lot.md), and the same test shows it.
