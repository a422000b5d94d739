# After root runs `node depart`, the node's own user cannot start the copy

Scripts: `departure-by-root-bars-arrival`
State: open

A model that tested the operator's tools found it. After `sudo keelway node depart` and `cp -a`, `--arrive` fails with "cannot read data/origin: Permission denied". Nothing is lost, and `chown` mends it.

`depart` writes `origin` anew, and `node/durable.rs` does not keep the old file's owner. No fix has been tried.
