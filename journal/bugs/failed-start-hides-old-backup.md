# A backup of 0.3.0 passed for the original after a first start that failed

Scripts: `failed-start-hides-old-backup`
State: fixed

A model that tested the operator's tools found it. A lone founder's old backup was put back on a disk that it filled. The first start failed for lack of space. After the disk was enlarged, the node revived its committee of one, and gave a number twice.

Data with no mark is [known for a copy by its files' times](backup-before-first-start-forks.md). The failed start had changed those before it could record what it knew.

A node now gives such a copy an empty `origin` file before it touches anything else. That mark matches no files, and takes no space. `so_is_one_whose_first_start_has_failed` shows it, at no cost.
