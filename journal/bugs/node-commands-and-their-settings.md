# `node init` saved settings that it refused, and other commands did not read them

Scripts: none
State: fixed

A model that tested the operator's tools noted three faults.

- `node init` wrote `node.toml` before it checked the flags, so a refused address stayed in the file. It now writes the file last.
- With `card.toml` lost, it refused the node's own data folder. It now takes the disk's identity from that folder, unless the folder is another node's. The node must be stopped for that.
- Without `--config`, `node init` used `node.toml` in the working folder, and `run`, `doctor`, `vouch` and the rest used the defaults. They all read that file now.

The tests are in `operators/settings.rs`. A node that is run on flags alone, in a folder that holds an unrelated `node.toml`, now reads it.
