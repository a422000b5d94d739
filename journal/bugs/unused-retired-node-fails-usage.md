# `usage` exited 4 for ever once any node had been retired

Scripts: `unused-retired-node-fails-usage`
State: fixed

A model that tested the fix of [a retired node's counts](retirement-drops-usage.md) found it, before any release had that. Exit 4 means that another try may help, and here none could, so a billing job of 0.6.0 would have failed for good.

The command still names each retired node, on standard error and in `missing`, and exits 4 only for the others. The script is the test.
