# HTTP's `diverged` lacked the lineage

Scripts: none
State: fixed

A model found it by reading. The problem named `next` and `era`, so a reader that went on as told lost its [lineage](second-recovery-undoes-trimmed-entries.md), and a further recovery could tell it to keep nothing.

The problem now has `lineage` too. Its schema also allows `era` to be 0, as it often is. `conformance/test_eras.py` checks it.
